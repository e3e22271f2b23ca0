package router

import (
	"context"
	"maps"
	"regexp"
	"slices"
	"strings"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
	"cleave/internal/store/pool"
)

// A setting is changed in one store, by the client's own statement, so that PostgreSQL judges it. The transaction's
// other parts follow through its log. After a commit the router reads back what has lasted, and from then on gives
// that to every connection that the session borrows.

// env is what the router must know of the settings in force. It is never changed once made.
type env struct {
	searchPath string
	path       []string // its schemas
	role       string
	isolation  string
	noBarrier  bool
	timeouts   timeouts
	reported   map[string]string // what PostgreSQL tells clients of
	scope      string            // see wire.Conn.Scope
}

// changes says which settings a part may have changed.
type changes struct {
	names   []string
	unknown bool // any built-in one too
}

var unsafeEncodings = []string{"SJIS", "SHIFT_JIS_2004", "BIG5", "GBK", "GB18030", "UHC", "JOHAB"}

func isPrivateSetting(name string) bool {
	return strings.HasPrefix(name, "cleave.") && name != barrierSetting
}

// envQueries take no snapshot, so SET TRANSACTION may still follow them.
var envQueries = []wire.Query{
	{SQL: "SHOW search_path"}, {SQL: "SHOW role"}, {SQL: "SHOW default_transaction_isolation"},
	{SQL: "SHOW log_parameter_max_length_on_error"}, {SQL: "SHOW debug_print_plan"},
	{SQL: "SHOW statement_timeout"}, {SQL: "SHOW idle_in_transaction_session_timeout"}, {SQL: "SHOW idle_session_timeout"},
}

var barrierQuery = wire.Text(`SELECT coalesce(nullif(pg_catalog.current_setting($1, true), '')::bool, true)`, barrierSetting)

// readEnv reads the settings of a connection that is in no transaction.
func readEnv(conn *pool.Conn) (*env, error) {
	results, err := conn.Exec(context.Background(), append([]wire.Query{barrierQuery}, envQueries...)...)
	if err != nil {
		return nil, err
	}
	return makeEnv(conn, results[1:], string(results[0].Rows[0][0]) == "f")
}

func makeEnv(conn *pool.Conn, shown []wire.Result, noBarrier bool) (*env, error) {
	value := func(i int) string { return string(shown[i].Rows[0][0]) }
	e := &env{searchPath: value(0), isolation: value(2), noBarrier: noBarrier, reported: maps.Clone(conn.Params)}
	if e.reported["standard_conforming_strings"] != "on" || slices.Contains(unsafeEncodings, e.reported["client_encoding"]) {
		return nil, sqlstate.Errorf(sqlstate.Unsupported,
			"a router needs standard_conforming_strings = on, and a client_encoding that a server could use, such as UTF8")
	}
	if value(3) != "0" || value(4) != "off" { // they would print the token, which is a parameter of the router's queries
		return nil, sqlstate.Errorf(sqlstate.Unsupported, "a router needs log_parameter_max_length_on_error = 0 and debug_print_plan = off")
	}
	role := value(1)
	if role == "none" {
		role = e.reported["session_authorization"]
	}
	e.role = role
	e.timeouts = timeouts{parseTimeout(value(5)), parseTimeout(value(6)), parseTimeout(value(7))}
	for _, item := range catalog.SplitPath(value(0)) {
		if item == "$user" {
			item = role
		}
		e.path = append(e.path, item)
	}
	e.scope = strings.Join([]string{value(0), role, e.reported["DateStyle"], e.reported["TimeZone"], e.reported["IntervalStyle"]}, "\x00")
	return e, nil
}

// setEnv tells the client of each reported setting that changes.
func (s *session) setEnv(e *env) {
	if e == s.env {
		return
	}
	for name, value := range e.reported {
		if old, ok := s.env.reported[name]; !ok || old != value {
			s.out.Strings('S', name, value)
		}
	}
	s.env = e
}

var resets = regexp.MustCompile(`(?is)^reset\b|\b(default|local)\s*$`)

// set handles SET and RESET.
func (s *session) set(r *request) (string, error) {
	tx := &s.tx
	if r.Local && r.alone {
		s.warn("25P01", "SET LOCAL can only be used in transaction blocks")
	}
	queries := []wire.Query{r.plain()}
	if resets.MatchString(r.Shape) { // a pooled connection does not know the client's start-up values
		back := maps.Clone(s.startup)
		maps.DeleteFunc(back, func(name, _ string) bool { return r.Name != "" && name != r.Name })
		queries = append(queries, pool.Assignments(back, r.Local)...)
	}
	p := tx.part(s.nearestStore())
	if r.Name == "seed" {
		return s.runInside(p, r)
	}
	if len(queries) > 1 { // unlike SET, the assignments take a snapshot
		if err := s.beforeSnapshot(p); err != nil {
			return "", err
		}
	}
	tx.changedSettings = true
	results, err := s.exec(p, slices.Concat(queries, envQueries)...)
	if err != nil {
		return "", err
	}
	if r.Name == "" || strings.Contains(strings.ToLower(r.Shape), "characteristics") {
		p.settings.unknown, tx.resetAll = true, tx.resetAll || r.Name == ""
		for _, other := range tx.parts { // RESET ALL takes the epochs too
			other.stamp = 0
		}
	} else {
		p.settings.names = append(p.settings.names, r.Name)
	}
	for _, q := range queries {
		tx.record(logged{query: q}, p)
	}
	noBarrier := s.env.noBarrier && r.Name != ""
	if r.Name == barrierSetting {
		barrier, err := s.exec(p, barrierQuery)
		if err != nil {
			return "", err
		}
		noBarrier = string(barrier[0].Rows[0][0]) == "f"
	}
	e, err := makeEnv(p.conn, results[len(queries):], noBarrier)
	if err != nil {
		return "", err
	}
	s.setEnv(e)
	s.noRows(r)
	return results[0].Tag, nil
}

// learnSettings follows a statement that may have changed settings out of the router's sight.
func (s *session) learnSettings(r *request) error {
	tx, p := &s.tx, r.ranAt
	tx.changedSettings, p.settings.unknown, p.stamp = true, true, 0
	p.noteSettings(s.settingNames(r)...)
	results, err := s.exec(p, append([]wire.Query{s.settingsQuery(p), s.leftoversQuery(r)}, envQueries...)...)
	if err != nil {
		return err
	}
	if err := s.takeLeftovers(r, results[1].Rows[0]); err != nil {
		return err
	}
	if r.State.ComputesSetting {
		p.noteSettings(slices.Collect(maps.Keys(settingsIn(results[0])))...)
	}
	for _, q := range pool.Assignments(settingsIn(results[0]), true) {
		tx.record(logged{query: q}, p)
	}
	e, err := makeEnv(p.conn, results[2:], s.env.noBarrier)
	if err == nil {
		s.setEnv(e)
	}
	return err
}

// settingsQuery reads the settings that the session had, or that the part may have changed.
func (s *session) settingsQuery(p *part) wire.Query {
	names := slices.Concat(p.settings.names, slices.Collect(maps.Keys(s.settings.Values())), []string{"role", "session_authorization"})
	sql := `SELECT pg_catalog.unnest(pg_catalog.string_to_array(pg_catalog.concat_ws(',', $1::text, nullif(pg_catalog.current_setting('cleave.named', true), '')), ',')) AS name`
	if p.settings.unknown {
		sql += ` UNION SELECT lower(name) FROM pg_catalog.pg_settings WHERE source = 'session' AND name NOT LIKE 'transaction\_%'
			AND (name, setting) <> ('log_parameter_max_length', '0')` // pool.HideParameters set that, and the role may not
	}
	return wire.Text(`SELECT name, value FROM (`+sql+`) n, pg_catalog.current_setting(name, true) value WHERE value IS NOT NULL AND name <> 'seed'`, strings.Join(names, ","))
}

func settingsIn(r wire.Result) map[string]string {
	values := map[string]string{}
	for _, row := range r.Rows {
		values[string(row[0])] = string(row[1])
	}
	return values
}

// keepSettings makes what a committed transaction changed the session's own. A session that cannot find that out
// is closed, because its later statements would run under the wrong settings.
func (s *session) keepSettings() {
	if !s.tx.changedSettings {
		return
	}
	before, after := s.settings.Values(), s.settings.Values()
	for _, p := range s.tx.parts {
		// Code that runs inside COMMIT, such as a deferred trigger, has the last word on synchronous_commit.
		if p.begun && p.writer && p.settings.unknown && s.awaitStandbys(p) != nil {
			_ = s.client.Close() // which tells the client that the outcome is unknown
		}
		if p.settings.names == nil && !p.settings.unknown {
			continue
		}
		results, err := p.conn.Exec(context.Background(), s.settingsQuery(p))
		var e *env
		if err == nil {
			e, err = readEnv(p.conn)
		}
		if err != nil {
			s.doomed = errSessionLost(p.store)
			return
		}
		for name, value := range settingsIn(results[0]) {
			if old, had := before[name]; !had || old != value {
				after[name] = value
			}
		}
		s.setEnv(e)
	}
	s.settings = pool.NewSettings(after)
}
