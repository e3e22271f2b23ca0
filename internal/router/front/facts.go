package front

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/settings"
	"cleave/internal/router/state"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/sql/overlay"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// supplyFacts gives a statement the sizes, statistics and processes that its own store does not know.
func (s *session) supplyFacts(r *state.Request) error {
	if (r.State.HidesSource || passesSettingSource(r)) && state.RunsQuery(r) {
		e := unsupported.SettingSource.Errorf("in a function or view, the source and reset_val of pg_settings would describe a pooled connection")
		e.Hint = "Read pg_settings in the statement itself."
		return e
	}
	fact := cmp.Or(r.State.HiddenFact, passedFact(r))
	if !r.State.Facts && fact == "" || !state.RunsQuery(r) {
		return nil
	}
	s.Tx.SurveyOwners()
	hidden := fact != ""
	if fact == analyze.Populated {
		hidden = slices.ContainsFunc(s.Tx.View.Catalog.Relations, func(rel *catalog.Relation) bool {
			return rel.Kind == catalog.MaterializedView && s.Tx.View.Place(rel.Group).Store != s.Stores.First()
		})
	}
	if len(s.Tx.View.Owners) > 1 && (hidden || r.State.Facts && r.Kind == analyze.DDL) {
		e := unsupported.Statistics.Errorf("a function, view or CREATE ... AS would get sizes or statistics from one store only")
		e.Detail = fact
		e.Hint = "Send its query by itself, or as INSERT ... SELECT. A function may ask for the size of a table that it names."
		return e
	}
	if !r.State.Facts || r.Kind == analyze.DDL {
		return nil
	}
	homes, err := s.Route(r.Plan, nil)
	if err != nil {
		return err
	}
	from := &factSources{s: s, r: r}
	if len(homes) == 1 {
		from.home = homes[0]
	}
	return s.RewriteTree(r, func(tree *pg.Node) (bool, error) { return overlay.Rewrite(tree, r.Path, s.Tx.View.Catalog, from) })
}

// passesSettingSource says whether a statement's values may become dynamic SQL that reads those columns.
func passesSettingSource(r *state.Request) bool {
	return r.State.PassesText && (slices.ContainsFunc(analyze.Strings(r.SQL), analyze.QuotesSettingSource) ||
		slices.ContainsFunc(r.Query.Params, func(param []byte) bool { return analyze.QuotesSettingSource(string(param)) }))
}

// passedFact returns the fact that a statement's values speak of, if they may become dynamic SQL.
func passedFact(r *state.Request) (fact string) {
	if !r.State.PassesText {
		return ""
	}
	if !r.State.Facts { // or else its own query names them
		fact = analyze.QuotedFact(r.SQL)
	}
	for _, param := range r.Query.Params {
		fact = cmp.Or(fact, analyze.QuotedFact(string(param)))
	}
	return fact
}

// factSources implements overlay.Sources, on the transaction's own connections.
type factSources struct {
	s    *session
	r    *state.Request
	home *store.Store // nil if the statement spans stores
}

func (f *factSources) Owners(sql string, table *catalog.Relation) (answers []string, err error) {
	tables := f.s.Tx.View.Catalog.Relations
	if table != nil {
		tables = slices.DeleteFunc(slices.Clone(tables), func(rel *catalog.Relation) bool { return rel.Root != table.Root })
	}
	names := map[*store.Store][]string{}
	for _, rel := range tables {
		at, err := f.s.Tx.Locate(rel.Root, false)
		if err != nil {
			return nil, err
		}
		names[at] = append(names[at], rel.Qualified)
	}
	for _, at := range f.s.Stores.All() {
		if at == f.home || names[at] == nil {
			continue
		}
		list, _ := json.Marshal(names[at]) //nolint:errchkjson // strings cannot fail
		if answers, err = f.ask(answers, at, sql, string(list)); err != nil {
			return nil, err
		}
	}
	return answers, nil
}

func (f *factSources) Running(sql string) (answers []string, err error) {
	for _, at := range f.s.Tx.View.Owners {
		if at.Index == 0 {
			continue
		}
		if _, down := at.AwaitBriefly(f.s.Tx.Context()); down != nil {
			continue
		}
		if answers, err = f.ask(answers, at, sql, strconv.Itoa(slices.Index(f.s.Stores.All(), at))); err != nil {
			return nil, err
		}
	}
	return answers, nil
}

func (f *factSources) Home(sql, relation string) (string, error) {
	at := f.home
	if at == nil {
		at = f.s.Stores.First()
	}
	answers, err := f.ask(nil, at, sql, relation)
	return strings.Join(answers, ""), err
}

// Lacks looks only for a process id that is given as a constant or a parameter.
func (f *factSources) Lacks(process *pg.Node) (bool, error) {
	s, pid := f.s, numberIn(process, &f.r.Query)
	switch stores := s.Stores.All(); {
	case pid < 1<<overlay.PIDBits: // the statement's store will know
		return false, nil
	case pid&state.SessionPID != 0:
		return s.lacksSession(uint32(pid)), nil
	case int(pid>>overlay.PIDBits) >= len(stores) || !slices.Contains(s.Tx.View.Seeded, stores[pid>>overlay.PIDBits]):
		return true, nil
	default:
		found, err := f.ask(nil, stores[pid>>overlay.PIDBits], `SELECT (SELECT pid FROM pg_catalog.pg_stat_get_activity($1))`, strconv.Itoa(int(pid%(1<<overlay.PIDBits))))
		return found == nil, err
	}
}

// numberIn returns the value of an integer constant or parameter, or else 0.
func numberIn(n *pg.Node, q *wire.Query) (value int32) {
	for n.GetTypeCast() != nil {
		n = n.GetTypeCast().GetArg()
	}
	text := n.GetAConst().GetSval().GetSval()
	if i := int(n.GetParamRef().GetNumber()) - 1; i >= 0 && i < len(q.Params) {
		if text = string(q.Params[i]); q.ParamFormat(i) == pgtype.BinaryFormatCode && len(text) >= 4 {
			return int32(binary.BigEndian.Uint32(q.Params[i][len(text)-4:]))
		}
	}
	number, _ := strconv.ParseInt(strings.TrimSpace(text), 10, 32)
	return cmp.Or(n.GetAConst().GetIval().GetIval(), int32(number))
}

// ask appends a store's answer, unless that is null.
func (f *factSources) ask(answers []string, at *store.Store, sql, param string) ([]string, error) {
	p := f.s.Tx.Participant(at)
	if err := f.s.Tx.BeforeSnapshot(p); err != nil {
		return nil, err
	}
	results, err := f.s.Tx.Exec(p, wire.Text(sql, param))
	if err != nil || results[0].Rows[0][0] == nil {
		return answers, err
	}
	return append(answers, string(results[0].Rows[0][0])), nil
}

// Value adds a parameter if it can. The text of a statement on pg_stat_activity shows in its own row, where it must
// not match a search for what other processes run.
func (f *factSources) Value(json string) string {
	q := &f.r.Query
	if f.r.Kind == analyze.CopyOut || !state.ParamsFit(f.r) || wire.NeedsConverting(json, f.s.Env.Encoding) {
		return literal.Text(json) + "::jsonb"
	}
	*q = q.Extensible(1)
	q.Append([]byte(json), pgtype.JSONBOID, pgtype.TextFormatCode)
	return "$" + strconv.Itoa(len(q.Params))
}

// Startup has a connection with no settings take the session's first ones, so that PostgreSQL works out their units.
func (f *factSources) Startup() (string, error) {
	s, rows := f.s, map[string]map[string]string{}
	startup := maps.Clone(s.Startup)
	maps.DeleteFunc(startup, func(name, _ string) bool {
		return settings.IsCustom(name) || slices.Contains(settings.RoleSettings, name)
	})
	sources := s.Keeper.Sources()
	names := slices.AppendSeq(slices.AppendSeq(slices.Collect(maps.Keys(sources)), maps.Keys(startup)), maps.Keys(s.Settings.Values())) // which keeps those that were reset
	shown := wire.Text(`SELECT name, setting, source FROM pg_catalog.pg_settings
		WHERE pg_catalog.lower(name) OPERATOR(pg_catalog.=) ANY (pg_catalog.string_to_array($1, ','))`, strings.Join(names, ","))
	err := s.Tx.Outside(s.Stores.First(), s.Login, pool.NewSettings(nil), func(conn *pool.Conn) error {
		var before, after wire.Result
		_, err := conn.Exec(s.Tx.Context(), slices.Concat([]wire.Query{shown.To(&before)}, pool.Assignments(startup, true), []wire.Query{shown.To(&after)})...)
		if err != nil {
			return err
		}
		for i, row := range after.Rows {
			name, source := string(row[0]), string(before.Rows[i][2])
			switch lower := strings.ToLower(name); {
			case sources[lower] == state.SetByClient:
				source = "session"
			case sources[lower] == state.PerhapsSet:
				source = "" // which is refused
			case slices.Contains(s.Options, lower):
				source = "client"
			}
			rows[name] = map[string]string{"setting": string(row[1]), "source": source}
		}
		return nil
	})
	text, _ := json.Marshal(rows) //nolint:errchkjson // strings cannot fail
	return string(text), err
}

func (f *factSources) Prepared() string {
	rows := []map[string]any{}
	for name, st := range f.s.statements {
		if name == "" {
			continue
		}
		row := map[string]any{"name": name, "statement": st.source, "prepare_time": st.made, "from_sql": st.fromSQL, "generic_plans": 0, "custom_plans": 0}
		params, results := st.oids, []uint32(nil)
		if f.s.describeStatement(st) == nil { // it fails if a table has been dropped since
			params = (&wire.Fields{Rest: st.description.Params}).OIDs()
			for _, field := range st.description.Fields() {
				results = append(results, field.DataTypeOID)
			}
		}
		row["parameter_types"], row["result_types"] = append([]uint32{}, params...), results
		if len(params) == 0 || f.s.Settings.Values()["plan_cache_mode"] == "force_generic_plan" {
			row["generic_plans"] = st.runs
		} else {
			row["custom_plans"] = st.runs
		}
		rows = append(rows, row)
	}
	text, _ := json.Marshal(rows) //nolint:errchkjson // nothing in it can fail
	return string(text)
}
