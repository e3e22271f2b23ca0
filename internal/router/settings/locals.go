package settings

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/base/shortcut"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/wire"
	"cleave/internal/router/lazy"
	"cleave/internal/router/state"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store/pool"
)

// Middleware often sets a time limit or a tenant in every transaction. Such a setting is inert: it changes nothing of what
// a statement means, unless that asks for it by name. The router answers it by itself, and only logs it for the participants
// that may begin. A store judges any other, and rehearsals then run under its value.

var (
	customName = regexp.MustCompile(`^[a-z_][a-z0-9_]*(\.[a-z_][a-z0-9_]*)+$`)
	timeLimit  = regexp.MustCompile(`^(0|[1-9][0-9]{0,5})(ms|s|min)?$`)
	escapes    = strings.NewReplacer(`'`, `''`, `\`, `\\`)
	timeLimits = []string{"lock_timeout", "statement_timeout", "idle_in_transaction_session_timeout"}
)

// IsInert says whether a setting changes nothing of what a statement means, unless that asks for it by name.
func IsInert(name string) bool {
	return slices.Contains(timeLimits, name) || name == "application_name" || customName.MatchString(name) && !strings.HasPrefix(name, "cleave.")
}

// TrySetLocally answers SET LOCAL or set_config of inert settings. It returns "" if a store must, as it does
// for a setting that a deferred statement rereads.
func (k *Keeper) TrySetLocally(r *state.Request, rereads func(setting string) bool) (string, error) {
	if r.Kind == analyze.Set && !r.Local || r.Alone || k.Tx.State != state.Explicit || r.Portal.MaxRows > 0 || k.Tx.KeepsSnapshot() ||
		k.Env.Reported["client_encoding"] != "UTF8" || len(k.Pinned) > 0 || k.Off.Has(shortcut.LocalSettings) {
		return "", nil
	}
	names, values, ok := k.localValues(r)
	if !ok || slices.ContainsFunc(names, rereads) {
		return "", nil
	}
	e := *k.Env
	for i, name := range names {
		if values[i], ok = k.applyLocal(&e, name, values[i]); !ok {
			return "", nil
		}
	}
	row, fields := make([][]byte, len(names)), make([]pgproto3.FieldDescription, len(names))
	for i, name := range names {
		k.Define(name)
		for _, p := range k.Tx.Participants() {
			if p.Conn() != nil && IsCustom(name) {
				p.Conn().MayDefine(name)
			}
		}
		k.Tx.Record(state.Logged{Query: setQuery(name, true, values[i]), Locals: []string{name}, Value: &values[i]}, nil)
		row[i] = append([]byte{}, values[i]...)
	}
	k.Tx.SetLocally = true
	k.SetEnv(&e)
	if r.Kind == analyze.Set {
		k.NoRows(r)
		return "SET", nil
	}
	for i, column := range r.LocalMemo.Load().(*localCalls).columns { //nolint:forcetypeassert // localValues has stored it
		fields[i] = pgproto3.FieldDescription{Name: []byte(column), DataTypeOID: pgtype.TextOID, DataTypeSize: -1, TypeModifier: -1, Format: state.ResultFormat(r, i)}
	}
	if r.Portal.Describe {
		k.Out.Encode(&pgproto3.RowDescription{Fields: fields})
	}
	k.Out.Row(row)
	k.Tx.Queried = true
	return "SELECT 1", nil
}

// setQuery takes no snapshot, unlike set_config, so SET TRANSACTION may still follow it.
func setQuery(name string, local bool, items ...string) wire.Query {
	for i, item := range items {
		items[i] = "E'" + escapes.Replace(item) + "'"
	}
	set := "SET"
	if local {
		set += " LOCAL"
	}
	return wire.Query{SQL: set + ` "` + strings.ReplaceAll(name, ".", `"."`) + `" = ` + strings.Join(items, ", "), Once: true}
}

var (
	plainName   = regexp.MustCompile(`^[a-z_][a-z0-9_.]{0,62}$`)
	printable   = regexp.MustCompile(`^[ -~]*$`)
	plainList   = regexp.MustCompile(`^(("\$user"|[a-z_][a-z0-9_]*), )+$`)
	quotesItems = regexp.MustCompile(`search_path|tablespaces|libraries`)
)

// asSet returns one of pool.Assignments as a SET, if that gives the same value.
func asSet(assignment wire.Query, local bool) wire.Query {
	switch name, value := string(assignment.Params[0]), string(assignment.Params[1]); {
	case !plainName.MatchString(name) || !printable.MatchString(value):
	case !quotesItems.MatchString(name):
		return setQuery(name, local, value)
	case plainList.MatchString(value+", ") && !IsCustom(name):
		return setQuery(name, local, catalog.SplitPath(value)...)
	}
	return assignment
}

// applyLocal changes an env, and returns the value as SHOW would print it.
func (k *Keeper) applyLocal(e *state.Env, name, value string) (shown string, ok bool) {
	switch m := timeLimit.FindStringSubmatch(value); {
	case !IsInert(name) || len(name) >= 64 || !utf8.ValidString(value) || strings.ContainsRune(value, 0):
		return "", false
	case IsCustom(name):
		return value, k.takesAnyValue(name)
	case name == "application_name":
		e.Reported = maps.Clone(e.Reported)
		e.Reported[name] = value
		return value, len(value) < 64 && !strings.ContainsFunc(value, func(c rune) bool { return c < ' ' || c > '~' })
	case m == nil:
		return "", false
	default:
		n, _ := strconv.Atoi(m[1])
		limit := time.Duration(n) * state.TimeUnits[cmp.Or(m[2], "ms")]
		*[]*time.Duration{&e.Timeouts.Lock, &e.Timeouts.Statement, &e.Timeouts.IdleInTransaction}[slices.Index(timeLimits, name)] = limit
		for _, unit := range []string{"d", "h", "min", "s", "ms"} {
			if limit > 0 && limit%state.TimeUnits[unit] == 0 {
				return strconv.FormatInt(int64(limit/state.TimeUnits[unit]), 10) + unit, limit < 24*time.Hour
			}
		}
		return "0", true
	}
}

// takesAnyValue says whether a custom setting takes any value, because no module of the stores' can define it.
func (k *Keeper) takesAnyValue(name string) bool {
	prefix, _, _ := strings.Cut(name, ".")
	found, ok := k.prefixes.Load(prefix)
	if !ok {
		found, _ = k.prefixes.LoadOrStore(prefix, &lazy.Value[bool]{})
	}
	free, err := found.(*lazy.Value[bool]).Get(func() (free bool, _ error) { //nolint:forcetypeassert // the map holds nothing else
		db, err := k.Tracker.AnyStore().Pool(k.Tx.Context())
		if err == nil {
			err = db.QueryRow(k.Tx.Context(), `SELECT NOT EXISTS (SELECT FROM pg_settings WHERE starts_with(name, $1 || '.'))
				AND NOT EXISTS (SELECT FROM pg_available_extensions WHERE name = $1) AND $1 <> 'auto_explain'`, prefix).Scan(&free)
		}
		return free, err
	})
	return free && err == nil
}

// localCalls is what is known of one shape of SET LOCAL or of a query of set_config calls.
type localCalls struct {
	sql     string
	names   []string
	values  []*pg.Node
	columns []string
}

// localValues returns the settings that a statement sets, if their values are plain.
func (k *Keeper) localValues(r *state.Request) (names, values []string, ok bool) {
	q, ok := state.Parameterized(r)
	calls, _ := r.LocalMemo.Load().(*localCalls)
	if !ok {
		return nil, nil, false
	}
	if calls == nil || calls.sql != q.SQL {
		calls = readLocalCalls(q.SQL)
		r.LocalMemo.Store(calls)
	}
	for _, value := range calls.values {
		text, ok := plainValue(value, &q, r.Kind == analyze.Set)
		if values = append(values, text); !ok {
			return nil, nil, false
		}
	}
	return calls.names, values, values != nil
}

func readLocalCalls(sql string) *localCalls {
	calls := &localCalls{sql: sql}
	tree, err := analyze.Statement{SQL: sql}.Tree()
	if err != nil {
		return calls
	}
	if set := tree.GetVariableSetStmt(); set.GetKind() == pg.VariableSetKind_VAR_SET_VALUE && len(set.GetArgs()) == 1 {
		calls.names, calls.values = []string{strings.ToLower(set.GetName())}, set.GetArgs()
	}
	for _, item := range tree.GetSelectStmt().GetTargetList() {
		args := item.GetResTarget().GetVal().GetFuncCall().GetArgs()
		if len(args) != 3 || args[0].GetAConst().GetSval() == nil {
			return &localCalls{sql: sql}
		}
		calls.names, calls.values = append(calls.names, strings.ToLower(args[0].GetAConst().GetSval().GetSval())), append(calls.values, args[1])
		calls.columns = append(calls.columns, cmp.Or(item.GetResTarget().GetName(), "set_config"))
	}
	return calls
}

// plainValue returns the text of a constant or a parameter. One that is a number must be cast to text, but in SET.
func plainValue(n *pg.Node, q *wire.Query, takesNumbers bool) (string, bool) {
	if cast := n.GetTypeCast(); cast != nil {
		if _, name := analyze.SplitName(cast.GetTypeName().GetNames()); name != "text" || cast.GetTypeName().GetArrayBounds() != nil {
			return "", false
		}
		n, takesNumbers = cast.GetArg(), true
	}
	switch i := int(n.GetParamRef().GetNumber()) - 1; {
	case n.GetAConst().GetSval() != nil:
		return n.GetAConst().GetSval().GetSval(), true
	case n.GetAConst().GetIval() != nil:
		return strconv.Itoa(int(n.GetAConst().GetIval().GetIval())), takesNumbers
	case i < 0 || i >= len(q.Params) || q.Params[i] == nil:
		return "", false
	case i >= len(q.ParamOIDs) || slices.Contains([]uint32{0, pgtype.TextOID, pgtype.VarcharOID}, q.ParamOIDs[i]):
		return string(q.Params[i]), true
	case q.ParamFormat(i) == pgtype.BinaryFormatCode:
		text, ok := shape.Text(q.ParamOIDs[i], q.Params[i])
		return text, ok && takesNumbers && q.ParamOIDs[i] != pgtype.BoolOID
	default:
		value, parses := shape.Binary(q.ParamOIDs[i], string(q.Params[i]))
		text, _ := shape.Text(q.ParamOIDs[i], value)
		return text, parses && takesNumbers
	}
}

// EndLocals follows a commit, ahead of KeepSettings.
func (k *Keeper) EndLocals() {
	if k.Tx.SetLocally {
		k.SetEnv(k.Tx.Env)
	}
}

// HasPlainSettings says whether the transaction has done nothing to its settings but give named ones values until it ends.
func (k *Keeper) HasPlainSettings() bool {
	return !k.Tx.SettingsLast && !slices.ContainsFunc(k.Tx.Log, func(l state.Logged) bool {
		return l.Savepoint == "" && (l.Locals == nil || slices.ContainsFunc(l.Locals, func(name string) bool {
			return strings.HasPrefix(name, "transaction") || strings.HasPrefix(name, "cleave.") || name == "session_replication_role"
		}))
	})
}

// LocalSettings returns those values. It asks a store for the ones that it has not set itself.
func (k *Keeper) LocalSettings() (values map[string]string, err error) {
	for i := range k.Tx.Log {
		l := &k.Tx.Log[i]
		for _, name := range l.Locals {
			if name == "" || strings.Contains(name, " ") { // RESET ALL and SESSION CHARACTERISTICS name none, and HasPlainSettings is false
				continue
			}
			if values == nil {
				values = map[string]string{}
			}
			if l.Value != nil {
				values[name] = *l.Value
				continue
			}
			// A later entry has the same name if it has changed it, so its present value is all that matters.
			if _, known := k.Tx.Shown[name]; !known {
				results, err := k.Tx.Exec(k.Tx.Participant(k.NearestStore()), wire.Text(`SELECT pg_catalog.current_setting($1)`, name))
				if err != nil {
					return nil, err
				}
				if k.Tx.Shown == nil {
					k.Tx.Shown = map[string]string{}
				}
				k.Tx.Shown[name] = string(results[0].Rows[0][0])
			}
			values[name] = k.Tx.Shown[name]
		}
	}
	return values, nil
}

// RehearsalSettings are the session's, with those of the transaction's that are not inert, or that a store's own code is to read.
func (k *Keeper) RehearsalSettings(read ...string) (*pool.Settings, error) {
	locals, err := k.LocalSettings()
	if maps.DeleteFunc(locals, func(name, _ string) bool {
		return IsInert(name) && (!IsCustom(name) || k.takesAnyValue(name)) && !slices.Contains(read, name)
	}); len(locals) == 0 {
		return k.Settings, err
	}
	values := k.Settings.Values()
	maps.Copy(values, locals)
	return pool.NewSettings(values), err
}
