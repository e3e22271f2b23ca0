package router

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store/pool"
)

// A setting is changed in one store, by the client's own statement, so that PostgreSQL judges it. The transaction's
// other participants follow through its log. After a commit the router reads back what has lasted, and from then on gives
// that to every connection that the session borrows. If it has seen that all the changes were local, nothing has lasted.

// settingsKeeper follows what a session's statements do to its settings and roles.
type settingsKeeper struct {
	*sessionState
	*settingsShared

	custom    customState
	rolesAsOf uint64 // the schema's stamp when it last looked its roles up

	changed byStore[changes] // by its transaction
}

// settingsShared is what a router's sessions have learnt about settings and roles.
type settingsShared struct {
	router          *shared
	readSettings    *lru.Cache[string, uint64]   // the custom settings that clients read, numbered as they were first seen
	resetOptions    *lru.Cache[string, struct{}] // the start-up options that clients' statements may reset
	lastSettingName atomic.Uint64
	readsAnySetting atomic.Bool // a client has read a setting by a computed name
	prefixes        sync.Map    // of custom settings -> whether no module defines it
	roles           roleList
}

// newSettingsShared also keeps the router's pools from lending a connection that has another session's setting.
func newSettingsShared(r *shared) *settingsShared {
	all := &settingsShared{router: r}
	all.resetOptions, _ = lru.New[string, struct{}](maxSettingNames)
	all.readSettings, _ = lru.New[string, uint64](maxSettingNames)
	r.pools.AvoidStrays(all.isRead)
	return all
}

// newKeeper returns a session's.
func newKeeper(s *sessionState, all *settingsShared) *settingsKeeper {
	return &settingsKeeper{sessionState: s, settingsShared: all, changed: newByStore[changes](s)}
}

// dropped keeps what a participant may have changed, since the commit reads it back.
func (*settingsKeeper) dropped(*txn.Participant) {}

// end implements state.Part.
func (k *settingsKeeper) end(bool) {
	clear(k.changed)
}

// discard is DISCARD ALL.
func (k *settingsKeeper) discard() error {
	k.custom.tried, k.custom.obscure = 0, false
	return k.adoptSettings(maps.Clone(k.startup))
}

// changes says which settings a participant may have changed.
type changes struct {
	names    []string
	wasReset map[string]string // what RESET made of start-up values, which a commit then shows as set
	unknown  bool              // any built-in one too
	unread   bool              // its last such statement has failed, so nobody knows which of the names it defined
	opaque   bool              // it has run code that could leave anything on the connection
	obscure  bool              // a name may have escaped the router
	resets   bool              // its code may have run RESET
	spoilt   bool              // the connection has something that no other session may find
}

// barrierSetting lets a session or role give up P6 for quicker reads.
const barrierSetting = "cleave.barrier"

var unsafeEncodings = []string{"SJIS", "SHIFT_JIS_2004", "BIG5", "GBK", "GB18030", "UHC", "JOHAB"}

func isPrivateSetting(name string) bool {
	return strings.HasPrefix(name, "cleave.") && name != barrierSetting
}

// envQueries take no snapshot, so SET TRANSACTION may still follow them.
var envQueries = []wire.Query{
	{SQL: "SHOW search_path"}, {SQL: "SHOW role"}, {SQL: "SHOW default_transaction_isolation"},
	{SQL: "SHOW log_parameter_max_length_on_error"}, {SQL: "SHOW debug_print_plan"},
	{SQL: "SHOW statement_timeout"}, {SQL: "SHOW idle_in_transaction_session_timeout"}, {SQL: "SHOW idle_session_timeout"},
	{SQL: "SHOW lock_timeout"}, {SQL: "SHOW timezone_abbreviations"},
	{SQL: "SHOW transform_null_equals"}, {SQL: "SHOW array_nulls"}, {SQL: "SHOW lc_monetary"}, {SQL: "SHOW xmloption"}, // which steer the parser too
	{SQL: "SHOW client_connection_check_interval"},
}

// envQueries adds transaction_timeout once the session has named it, or has it by default, since older servers lack it.
func (k *settingsKeeper) envQueries() []wire.Query {
	const name = transactionTimeout
	if value, _ := k.defaults.Value(name); value != "" && value != "0" || k.settings.Has(name) || k.tx.timed {
		return append(slices.Clip(envQueries), wire.Query{SQL: "SHOW " + name})
	}
	return envQueries
}

var barrierQuery = wire.Text(`SELECT coalesce(nullif(pg_catalog.current_setting($1, true), '')::bool, true)`, barrierSetting)

// readEnv reads the settings of a connection that is in no transaction, after other queries, whose results it returns.
func (k *settingsKeeper) readEnv(conn *pool.Conn, first ...wire.Query) (*env, []wire.Result, error) {
	results, err := conn.Exec(context.Background(), slices.Concat(first, []wire.Query{barrierQuery}, k.envQueries())...)
	if err != nil {
		return nil, nil, err
	}
	n := len(first)
	e, err := makeEnv(conn, results[n+1:], string(results[n].Rows[0][0]) == "f")
	return e, results[:n], err
}

func makeEnv(conn *pool.Conn, shown []wire.Result, noBarrier bool) (*env, error) {
	value := func(i int) string { return string(shown[i].Rows[0][0]) }
	e := &env{searchPath: value(0), isolation: value(2), noBarrier: noBarrier, reported: maps.Clone(conn.Params)}
	if e.encoding = e.reported["client_encoding"]; e.reported["standard_conforming_strings"] != "on" || slices.Contains(unsafeEncodings, e.encoding) {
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
	role, badRole := wire.Decode(role, e.encoding)
	path, badPath := wire.Decode(value(0), e.encoding)
	if err := cmp.Or(badRole, badPath); err != nil {
		return nil, err
	}
	e.role = role
	e.timeouts = timeouts{
		statement: parseTimeout(value(5)), idleInTransaction: parseTimeout(value(6)), idle: parseTimeout(value(7)),
		lock: parseTimeout(value(8)), clientCheck: parseTimeout(value(14)),
	}
	if len(shown) > len(envQueries) {
		e.timeouts.transaction = parseTimeout(value(len(envQueries)))
	}
	for _, item := range catalog.SplitPath(path) {
		if item == "$user" {
			item = role
		}
		e.path = append(e.path, item)
	}
	e.reading = timeReading{e.reported["TimeZone"], value(9), e.reported["DateStyle"], e.reported["IntervalStyle"]}
	e.scope = fmt.Sprintf("%q", []any{value(0), role, e.encoding, e.reading, value(10), value(11), value(12), value(13)})
	return e, nil
}

// setEnv tells the client of each reported setting that changes.
func (k *settingsKeeper) setEnv(e *env) {
	if e == k.env {
		return
	}
	for name, value := range e.reported {
		if old, ok := k.env.reported[name]; !ok || old != value {
			k.out.Strings('S', name, value)
		}
	}
	k.env, k.tx.NoBarrier = e, e.noBarrier
}

var (
	resets    = regexp.MustCompile(`(?is)^reset\b|\b(default|local)\s*$`)
	resetting = regexp.MustCompile(`(?is)\breset\s|set_config\s*\([^,]*,\s*null\b`)
)

// set handles SET and RESET. Inside runs one that is an ordinary statement.
func (k *settingsKeeper) set(r *request, inside func(*txn.Participant, *request) (string, error)) (string, error) {
	tx := &k.tx
	if r.Local && r.alone {
		k.warn(sqlstate.NoActiveTransaction, "SET LOCAL can only be used in transaction blocks")
	}
	queries := []wire.Query{r.plain()}
	if resets.MatchString(r.Shape) { // a pooled connection does not know the client's start-up values
		back := maps.Clone(k.startup)
		maps.DeleteFunc(back, func(name, _ string) bool { return r.Name != "" && name != r.Name })
		queries = append(queries, pool.Assignments(back, r.Local)...)
	}
	p := tx.Participant(k.nearestStore())
	if r.Name == "seed" {
		return inside(p, r)
	}
	if len(queries) > 1 { // unlike SET, the assignments take a snapshot
		if err := k.tx.BeforeSnapshot(p); err != nil {
			return "", err
		}
	}
	tx.ChangedSettings, tx.SettingsLast = true, tx.SettingsLast || !r.Local
	results, err := k.tx.Exec(p, slices.Concat(queries, k.envQueries())...)
	if err != nil {
		return "", err
	}
	k.noteSet(p, r)
	for _, q := range queries {
		l := logged{query: q, locals: []string{r.Name}}
		if !r.Local {
			l.origin = &setter{by: p, name: r.Name, sure: true}
		}
		tx.record(l, p)
	}
	noBarrier := k.env.noBarrier && r.Name != ""
	if r.Name == barrierSetting {
		barrier, err := k.tx.Exec(p, barrierQuery)
		if err != nil {
			return "", err
		}
		noBarrier = string(barrier[0].Rows[0][0]) == "f"
	}
	e, err := makeEnv(p.Conn(), results[len(queries):], noBarrier)
	if err != nil {
		return "", err
	}
	k.setEnv(e)
	k.noRows(r)
	return results[0].Tag, nil
}

// noteSet notes which settings a SET or RESET has changed.
func (k *settingsKeeper) noteSet(p *txn.Participant, r *request) {
	tx := &k.tx
	switch {
	case r.Name == "" || strings.Contains(strings.ToLower(r.Shape), "characteristics"):
		k.changed.of(p).unknown, tx.SettingsLast, tx.ResetAll = true, true, tx.ResetAll || r.Name == ""
		for _, other := range tx.Participants() { // RESET ALL takes the epochs too
			other.ForgetEpochs()
		}
	case !r.Local:
		k.changed.of(p).names = append(k.changed.of(p).names, r.Name)
	}
	for _, other := range tx.Participants() {
		delete(k.changed.of(other).wasReset, r.Name)
	}
	k.define(r.Name)
}

// riskSettings comes before a statement that may change settings, which leaves its traces even if it fails.
func (k *settingsKeeper) riskSettings(p *txn.Participant, r *request) {
	if r.State.SetsLocally {
		for _, name := range r.Settings {
			if isCustom(name) {
				p.Conn().MayDefine(name)
			}
		}
		return
	}
	k.tx.ChangedSettings, k.tx.SettingsLast = true, true
	k.tx.commitsWithin = k.tx.commitsWithin || r.Commits && r.alone
	c := k.changed.of(p)
	c.unknown, c.unread, c.opaque = true, true, c.opaque || r.Opaque
	c.resets = c.resets || r.State.Resets || mentions(r, resetting)
	k.changed.of(p).note(k.settingNames(r)...)
	k.noteObscure(p, r)
	forgetDeallocated(p, r)
}

// logLocalSettings follows a statement that only gives settings values for the transaction. Other participants can repeat it.
func (k *settingsKeeper) logLocalSettings(r *request) error {
	k.tx.record(logged{query: r.query.Clone(), locals: r.Settings}, r.ranAt)
	builtIn := false
	for _, name := range r.Settings {
		k.define(name)
		builtIn = builtIn || !isCustom(name)
	}
	if !builtIn {
		return nil
	}
	results, err := k.tx.Exec(r.ranAt, k.envQueries()...)
	if err != nil {
		return err
	}
	return k.takeEnv(r.ranAt, results)
}

// learnSettings follows a statement that may have changed settings out of the router's sight. It asks for the
// statement's other leftovers in the same pipeline, and hands their row to take.
func (k *settingsKeeper) learnSettings(r *request, leftovers wire.Query, take func(row [][]byte) error) error {
	tx, p := &k.tx, r.ranAt
	p.ForgetEpochs()
	forgetDeallocated(p, r)
	results, err := k.tx.Exec(p, append([]wire.Query{k.settingsQuery(p), leftovers, readOnlyQuery}, k.envQueries()...)...)
	if err != nil {
		return err
	}
	found, restored := k.settingsIn(p, results[0])
	for name := range found {
		if k.define(name); r.State.ComputesSetting {
			k.changed.of(p).note(name)
		}
	}
	k.changed.of(p).unread = false
	if err := take(results[1].Rows[0]); err != nil {
		return err
	}
	for _, q := range pool.Assignments(found, true) {
		tx.record(logged{query: q, origin: &setter{by: p, name: string(q.Params[0]), value: string(q.Params[1])}}, p)
	}
	if string(results[2].Rows[0][0]) == "on" {
		tx.record(logged{query: wire.Query{SQL: `SET TRANSACTION READ ONLY`}, mode: true}, p)
	}
	if len(restored) > 0 {
		if results, err = k.tx.Exec(p, append(pool.Assignments(restored, true), k.envQueries()...)...); err != nil {
			return err
		}
	}
	return k.takeEnv(p, results[len(results)-len(k.envQueries()):])
}

// takeEnv takes the results of envQueries.
func (k *settingsKeeper) takeEnv(p *txn.Participant, shown []wire.Result) error {
	e, err := makeEnv(p.Conn(), shown, k.env.noBarrier)
	if err == nil {
		k.setEnv(e)
	}
	return err
}

// settingsQuery reads the settings that the session had, or that the participant may have changed, and whether each was set.
func (k *settingsKeeper) settingsQuery(p *txn.Participant) wire.Query {
	names := slices.Concat(k.changed.of(p).names, slices.Collect(maps.Keys(k.settings.Values())), roleSettings)
	sql := `SELECT pg_catalog.unnest(pg_catalog.string_to_array(pg_catalog.concat_ws(',', $1::text, nullif(pg_catalog.current_setting('cleave.named', true), '')), ',')) AS name,
		false AS own`
	if k.changed.of(p).unknown {
		sql += ` UNION SELECT lower(name), true FROM pg_catalog.pg_settings WHERE source = 'session' AND name NOT LIKE 'transaction\_%'
			AND (name, setting) <> ('log_parameter_max_length', '0')` // pool.HideParameters set that, and the role may not
	}
	return wire.Text(`SELECT name, value, pg_catalog.bool_or(own) FROM (`+sql+`) n, pg_catalog.current_setting(name, true) value
		WHERE value IS NOT NULL AND name <> 'seed' GROUP BY 1, 2`, strings.Join(names, ","))
}

// settingsIn takes the result of settingsQuery, without the settings that only another session has defined. A connection
// does not know the session's start-up values, so those are restored where code has run RESET.
func (k *settingsKeeper) settingsIn(p *txn.Participant, r wire.Result) (values, restored map[string]string) {
	values, restored = map[string]string{}, map[string]string{}
	for _, row := range r.Rows {
		name, value := string(row[0]), string(row[1])
		if isOwnSetting(name) || value == "" && !k.settings.Has(name) && p.Conn().Knows(name) {
			continue
		}
		if start, ok := k.startup[name]; ok && start != value && k.changed.of(p).unknown && k.wasReset(p, name, value, isTrue(row[2])) {
			value, restored[name] = start, start
		}
		values[name] = value
	}
	return values, restored
}

// wasReset goes by the value for the settings whose source PostgreSQL does not list.
func (k *settingsKeeper) wasReset(p *txn.Participant, name, value string, set bool) bool {
	if !isCustom(name) && !slices.Contains(roleSettings, name) {
		if c := k.changed.of(p); !set {
			if c.wasReset == nil {
				c.wasReset = map[string]string{}
			}
			c.wasReset[name] = value
		}
		was, ok := k.changed.of(p).wasReset[name]
		return ok && was == value
	}
	plain, _ := p.Conn().Defaults.Value(name)
	return k.changed.of(p).resets && value == plain
}

// keepSettings makes what a committed transaction changed the session's own. A session that cannot find that out
// is closed, because its later statements would run under the wrong settings.
func (k *settingsKeeper) keepSettings(hangUp func() error) {
	e := k.tx.env
	defer func() { k.setEnv(e) }()
	if !k.tx.SettingsLast {
		return
	}
	after, lasting, sources := k.settings.Values(), map[*txn.Participant]map[string]string{}, 0
	var last *txn.Participant
	for _, p := range k.tx.Participants() {
		// Code that runs inside COMMIT, such as a deferred trigger, has the last word on synchronous_commit.
		if p.Begun() && p.Writer && k.changed.of(p).unknown && k.tx.AwaitStandbys(p) != nil {
			_ = hangUp() // which tells the client that the outcome is unknown
		}
		k.custom.obscure = k.custom.obscure || k.changed.of(p).obscure
		if p.Conn() == nil || k.changed.of(p).names == nil && !k.changed.of(p).unknown {
			continue
		}
		read, results, err := k.readEnv(p.Conn(), append([]wire.Query{k.settingsQuery(p)}, k.residueQueries(p)...)...)
		if err != nil {
			k.doomed = errSessionLost(p.Store)
			return
		}
		found, restored := k.settingsIn(p, results[0])
		lasting[p] = found
		k.takeResidue(p, results[1:])
		k.changed.of(p).unread = false
		e, last, sources = read, p, sources+1+len(restored)
	}
	k.dropOverridden(lasting)
	for _, p := range k.tx.Participants() {
		k.noteLasting(p, lasting[p], after)
	}
	k.identifyRoles(after)
	if k.settings = pool.NewSettings(after); sources > 1 { // no connection has all the changes
		if merged, err := k.envOn(last.Conn()); err != nil {
			k.doomed = errSessionLost(last.Store)
		} else {
			e = merged
		}
	}
}

// envOn gives a connection the session's settings, and reads them.
func (k *settingsKeeper) envOn(conn *pool.Conn) (*env, error) {
	conn.Unsettle()
	if err := conn.Use(k.settings); err != nil {
		return nil, err
	}
	e, _, err := k.readEnv(conn)
	return e, err
}

// noteLasting adds to after those of a participant's settings that the session did not have before the transaction.
func (k *settingsKeeper) noteLasting(p *txn.Participant, found, after map[string]string) {
	before := k.settings.Values()
	role, _ := k.defaults.Value("role")
	unset := map[string]string{"role": role, "session_authorization": k.login.User}
	for name, value := range found {
		old, had := before[name]
		plain, namesRole := unset[name]
		_, atStart := k.startup[name]
		switch {
		case had && old == value, !had && namesRole && value == plain:
		case old == pool.Defined && value == "" && !slices.Contains(k.changed.of(p).names, name):
		case namesRole && value == plain && !atStart: // so that it shares connections with sessions that never left it
			delete(after, name)
		default:
			after[name] = value
		}
	}
}

// settle notes on a participant's connection what the transaction has done to its settings, before it goes back.
func (k *settingsKeeper) settle(p *txn.Participant) {
	if k.tx.SettingsLast {
		p.Conn().Unsettle()
	}
	k.noteCustom(p)
	if queries := k.residueQueries(p); queries != nil && p.Conn().Lost() == nil && p.Conn().TxStatus == 'I' { // it has rolled back
		results, err := p.Conn().Exec(context.Background(), queries...)
		if err != nil {
			p.Conn().Close()
			return
		}
		k.takeResidue(p, results)
	}
	if k.changed.of(p).spoilt {
		p.Conn().Close()
	}
}

// adoptSettings makes values the session's settings, outside a transaction. The store judges them even if the connection
// has them already, as it may have taken them under rights that have been revoked.
func (k *settingsKeeper) adoptSettings(values map[string]string) error {
	if k.settings != nil { // DISCARD ALL leaves them defined
		for _, name := range k.settings.Custom() {
			if _, kept := values[name]; !kept && !strings.HasPrefix(name, pool.StartsWith) {
				values[name] = pool.Defined
			}
		}
	}
	k.identifyRoles(values)
	settings := pool.NewSettings(values)
	return k.tx.WithRetries(func() error {
		conn, err := k.pools.Get(k.tx.Context(), k.tracker.AnyStore(), k.login, settings, pool.Alone)
		if err != nil {
			return err
		}
		defer conn.Release()
		k.defaults, k.settings = cmp.Or(k.defaults, conn.Defaults), settings
		if err := k.keepDefaults(conn); err != nil {
			return err
		}
		var e *env
		if slices.ContainsFunc(roleSettings, k.settings.Has) { // under which the others could not be set
			e, err = k.envOn(conn)
		} else {
			e, _, err = k.readEnv(conn, pool.Assignments(values, true)...)
		}
		if err == nil {
			k.setEnv(e)
		}
		return err
	})
}

// riskCascade comes before a foreign key's action that may change settings.
func (k *settingsKeeper) riskCascade(p *txn.Participant, action *analyze.Plan) {
	c := k.changed.of(p)
	k.tx.ChangedSettings, k.tx.SettingsLast, c.unknown, c.unread, c.opaque = true, true, true, true, c.opaque || action.Opaque
	c.note(slices.Concat(action.Settings, k.tx.View.Catalog.Settings)...)
}
