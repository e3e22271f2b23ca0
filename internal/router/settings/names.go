package settings

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store/pool"
)

// PostgreSQL does not list an application's own settings, so the router must know their names to follow them. A name
// that a statement computes is noted by the store. For one that a function computes, the router tries every name that
// the schema or any client is known to read, and refuses to read a name that it did not try.

const maxSettingNames = 1024

// obscureMark stands for the unknown names that a connection may have defined. The number of the first name that was not
// tried there follows it.
const obscureMark = "*"

// customState is what a session knows of its custom settings, besides their values.
type customState struct {
	tried   uint64   // a function has computed a name, and those in readSettings below this were tried
	obscure bool     // an earlier transaction may have left a setting under a name that the router does not know
	late    []string // have had a default since after the login, so they cannot be undefined as they should be
}

// IsCustom says whether a setting is an application's or a module's.
func IsCustom(name string) bool { return strings.Contains(name, ".") }

// Define notes that the session has set a setting, which no rollback undoes.
func (k *Keeper) Define(name string) {
	if _, given := k.Defaults.Value(name); IsCustom(name) && !given {
		k.Settings = k.Settings.Adding(name, pool.Defined)
	}
	k.custom.late = slices.DeleteFunc(k.custom.late, func(late string) bool { return late == name })
}

// noteObscure comes before a statement that may change settings.
func (k *Keeper) noteObscure(p *txn.Participant, r *state.Request) {
	if l := &r.State; l.HidesSetting && (l.ObscuresSetting || len(r.Reads)+len(r.Writes) > 0) {
		k.changed.Of(p).obscure = true
	}
}

// noteCustom tells a participant's connection which custom settings the transaction may have defined there.
func (k *Keeper) noteCustom(p *txn.Participant) {
	if c := k.changed.Of(p); c.unread {
		k.findDefined(p.Conn(), slices.DeleteFunc(slices.Clone(c.names), func(name string) bool { return !IsCustom(name) || p.Conn().Knows(name) }))
	}
	for _, name := range k.Settings.Custom() {
		p.Conn().MayDefine(name)
	}
	if k.changed.Of(p).obscure {
		p.Conn().MayDefine(obscureMark + strconv.FormatUint(k.custom.tried, 10))
	}
}

// findDefined asks which of some names a failed statement has defined. A mere suspicion would pass for another session's setting,
// and a pinned session cannot take another connection.
func (k *Keeper) findDefined(conn *pool.Conn, names []string) {
	const sql = `SELECT name FROM pg_catalog.unnest($1::pg_catalog.text[]) name WHERE pg_catalog.current_setting(name, true) IS NOT NULL`
	if len(names) > 0 && conn.Lost() == nil && conn.TxStatus == 'I' {
		if results, err := conn.Exec(context.Background(), wire.Text(sql, literal.Array(names))); err == nil {
			names = nil
			for _, row := range results[0].Rows {
				if names = append(names, string(row[0])); conn.Pinned() {
					k.Define(string(row[0]))
				}
			}
		}
	}
	for _, name := range names {
		conn.MayDefine(name)
	}
}

// isRead says whether stored code or any client is known to read a custom setting.
func (all *Shared) isRead(name string) bool {
	if untried, ok := strings.CutPrefix(name, obscureMark); ok {
		n, _ := strconv.ParseUint(untried, 10, 64)
		return all.lastSettingName.Load() >= n
	}
	return !IsPrivateSetting(name) &&
		(all.readsAnySetting.Load() || all.readSettings.Contains(name) || namedIn(all.router.Tracker.Latest().Catalog, name))
}

func namedIn(c *catalog.Catalog, name string) bool {
	return c == nil || slices.ContainsFunc(c.Settings, func(named string) bool {
		return named == name || strings.HasSuffix(named, ".") && strings.HasPrefix(name, named)
	})
}

// reads says whether a statement may read a custom setting.
func (k *Keeper) reads(r *state.Request, name string) bool {
	l := &r.State
	return readsUnnamed(r) || slices.Contains(l.ReadsSettings, name) || l.AsksSetting && namedIn(k.Tx.View.Catalog, name)
}

var settingRead = regexp.MustCompile(`(?i)current_setting|\bshow\b`)

// readsUnnamed says whether a statement may read settings whose names the router cannot tell.
func readsUnnamed(r *state.Request) bool {
	return r.State.ComputesRead || r.State.FreeSQL && state.Mentions(r, settingRead)
}

var (
	customSetting = regexp.MustCompile(`\b[A-Za-z_][\w$]*(?:\.[A-Za-z_][\w$]*)+`)
	plainWord     = regexp.MustCompile(`[A-Za-z_][\w$]*`)
)

// NoteComputedNames has the store note the names that the statement's own calls of set_config compute.
func NoteComputedNames(tree *pg.Node) (bool, error) {
	for _, call := range analyze.Find[*pg.FuncCall](tree) {
		if _, name := analyze.SplitName(call.Funcname); name == "set_config" && len(call.Args) > 0 && call.Args[0].GetAConst() == nil {
			call.Args[0] = pg.MakeFuncCallNode([]*pg.Node{pg.MakeStrNode("cleave"), pg.MakeStrNode("note_setting")}, []*pg.Node{call.Args[0]}, 0)
		}
	}
	return true, nil
}

// settingNames returns the custom settings that a statement may have changed.
func (k *Keeper) settingNames(r *state.Request) []string {
	texts := append([]string{r.SQL}, r.Settings...)
	for _, param := range r.Query.Params {
		if len(param) < 128 {
			texts = append(texts, string(param))
		}
	}
	text := strings.Join(texts, " ")
	names := customSetting.FindAllString(text, -1)
	if r.Kind == analyze.DDL {
		return append(names, k.Tx.View.Catalog.Settings...)
	}
	if !r.State.HidesSetting && !r.Opaque { // dynamic SQL can call any function
		return names
	}
	for _, name := range k.Tx.View.Catalog.Settings {
		if !strings.HasSuffix(name, ".") {
			names = append(names, name)
			continue
		}
		for _, word := range plainWord.FindAllString(text, maxSettingNames) {
			names = append(names, name+word)
		}
	}
	if !r.State.HidesSetting {
		return names
	}
	k.custom.tried = k.lastSettingName.Load() + 1
	return append(names, k.readSettings.Keys()...)
}

func (c *changes) note(names ...string) {
	for _, name := range names {
		if name = strings.ToLower(name); !IsPrivateSetting(name) && !strings.HasSuffix(name, ".") && !slices.Contains(c.names, name) {
			c.names = append(c.names, name)
		}
	}
}

// RefuseMissedSettings comes before a statement, and makes sure that it reads the session's custom settings and no others.
func (k *Keeper) RefuseMissedSettings(r *state.Request) error {
	if l := &r.State; !l.AsksSetting && !l.FreeSQL && !l.ComputesRead && l.ReadsSettings == nil {
		return nil
	}
	if err := cmp.Or(k.refuseUntried(r), k.refuseObscure(r)); err != nil {
		return err
	}
	for _, name := range k.custom.late {
		if k.reads(r, name) {
			k.Doomed = sqlstate.Errorf(sqlstate.SessionLost, "terminating connection because %s has been given a default since the login", name)
			return k.Doomed
		}
	}
	return k.refuseStrays(r)
}

func (k *Keeper) refuseUntried(r *state.Request) error {
	for _, name := range r.State.ReadsSettings {
		number, known := k.readSettings.Get(name)
		if !known {
			number = k.lastSettingName.Add(1)
			k.readSettings.Add(name, number)
		}
		if k.custom.tried == 0 || number < k.custom.tried || k.follows(name) {
			continue
		}
		e := unsupported.ComputedSetting.Errorf("a function may have set %s under a computed name, which the router did not follow", name)
		e.Hint = "It follows this setting from now on. Call the function again."
		return e
	}
	return nil
}

// refuseObscure refuses to read a computed name where a setting with an unknown name may be missing. A statement that
// sets such names itself, as a trigger does to guard against recursion, reads its own.
func (k *Keeper) refuseObscure(r *state.Request) error {
	if !readsUnnamed(r) {
		return nil
	}
	if k.readsAnySetting.Store(true); r.State.HidesSetting {
		return nil
	}
	k.lastSettingName.Add(1) // it may read a name that no connection has been asked for
	homes, err := k.Route(r.Plan, nil)
	elsewhere := func(p *txn.Participant) bool {
		return k.changed.Of(p).obscure && (len(homes) > 1 || p.Store != homes[0])
	}
	if err != nil || !k.custom.obscure && !slices.ContainsFunc(k.Tx.Participants(), elsewhere) {
		return err
	}
	e := unsupported.ComputedSetting.Errorf("a function has set a setting under a name that the router cannot tell, and this statement computes a name to read")
	e.Hint = "Write the name out where it is read, or pass it to the function that sets it."
	return e
}

// refuseStrays covers the connections that the session was lent before anyone was known to read a setting.
func (k *Keeper) refuseStrays(r *state.Request) error {
	isRead := func(name string) bool {
		if strings.HasPrefix(name, obscureMark) {
			return k.custom.tried == 0 && k.isRead(name)
		}
		return k.isRead(name) && k.reads(r, name)
	}
	for at, conn := range k.Pinned {
		if name := conn.Stray(k.Settings, isRead); name != "" {
			k.Doomed = sqlstate.Errorf(sqlstate.SessionLost, "terminating connection because another session had set %s on its connection to store %s", name, at.Name)
			return k.Doomed
		}
	}
	for _, p := range k.Tx.Participants() {
		if p.Conn() != nil && p.Conn().Stray(k.Settings, isRead) != "" {
			e := sqlstate.Errorf(sqlstate.Retry, "the statement reads a setting that another session had set on the connection to store %s", p.Store.Name)
			e.Hint = "Nothing was applied. Run the transaction again, and it will get another connection."
			return e
		}
	}
	return nil
}

func (k *Keeper) follows(name string) bool {
	return k.Settings.Has(name) || IsPrivateSetting(name) || analyze.IsOption(name) || slices.Contains(k.Tx.View.Catalog.Settings, name) ||
		slices.ContainsFunc(k.Tx.Participants(), func(p *txn.Participant) bool { return slices.Contains(k.changed.Of(p).names, name) })
}
