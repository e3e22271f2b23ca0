// Package settings follows a session's settings and roles, and gives them to each connection that it borrows.
package settings

import (
	"cmp"
	"context"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store/pool"
)

// A setting is changed in one store, by the client's own statement, so that PostgreSQL judges it. The transaction's
// other participants follow through its log. After a commit the router reads back what has lasted, and from then on gives
// that to every connection that the session borrows. If it has seen that all the changes were local, nothing has lasted.

// Keeper follows what a session's statements do to its settings and roles.
type Keeper struct {
	admitted bool // a store has taken its start-up options from the login itself

	*state.Session
	*Shared

	custom    customState
	sources   map[string]state.Source // as of its last commit
	rolesAsOf uint64                  // rolesStamp when it last looked its roles up

	changed state.ByStore[changes] // by its transaction
}

// Shared is what a router's sessions have learnt about settings and roles.
type Shared struct {
	router          *state.Shared
	readSettings    *lru.Cache[string, uint64]   // the custom settings that clients read, numbered as they were first seen
	resetOptions    *lru.Cache[string, struct{}] // the start-up options that clients' statements may reset
	lastSettingName atomic.Uint64
	readsAnySetting atomic.Bool // a client has read a setting by a computed name
	prefixes        sync.Map    // of custom settings -> whether no module defines it
	roles           roleList
	followed        sync.Map // a roleIn -> the version of the first store's role that it was last seen to be
}

// NewShared also keeps the router's pools from lending a connection that has another session's setting.
func NewShared(r *state.Shared) *Shared {
	all := &Shared{router: r}
	all.resetOptions, _ = lru.New[string, struct{}](maxSettingNames)
	all.readSettings, _ = lru.New[string, uint64](maxSettingNames)
	r.Pools.AvoidStrays(all.isRead)
	return all
}

// New returns a session's.
func New(s *state.Session, all *Shared) *Keeper {
	return &Keeper{Session: s, Shared: all, changed: state.NewByStore[changes](s)}
}

// Dropped keeps what a participant may have changed, since the commit reads it back.
func (*Keeper) Dropped(*txn.Participant) {}

// End implements state.Part.
func (k *Keeper) End(bool) { k.changed.Clear() }

// Discard is DISCARD ALL.
func (k *Keeper) Discard() error {
	k.custom.tried, k.custom.obscure, k.sources = 0, false, nil
	return k.AdoptSettings(maps.Clone(k.Startup))
}

// changes says which settings a participant may have changed.
type changes struct {
	names          []string
	wasReset       map[string]string // what RESET made of start-up values, which a commit then shows as set
	unknown        bool              // any built-in one too
	unread         bool              // its last such statement has failed, so nobody knows which of the names it defined
	opaque         bool              // it has run code that could leave anything on the connection
	obscure        bool              // a name may have escaped the router
	resets         bool              // its code may have run RESET
	learnt, lasted txn.Questions     // behind its last statement, and behind its commit
	wiping         bool              // the connection is reset behind those
	wroteNothing   bool              // in the one statement of its transaction
	spoilt         bool              // the connection has something that no other session may find
}

// IsPrivateSetting says whether a setting is cleave's own, which no client may use.
func IsPrivateSetting(name string) bool {
	return strings.HasPrefix(name, "cleave.") && !analyze.IsOption(name)
}

// SetEnv tells the client of each reported setting that changes.
func (k *Keeper) SetEnv(e *state.Env) {
	if e == k.Env {
		return
	}
	for name, value := range e.Reported {
		if old, ok := k.Env.Reported[name]; !ok || old != value {
			k.Out.Strings('S', name, value)
		}
	}
	k.Env = e
}

var (
	likeReset = regexp.MustCompile(`(?is)^reset\b|\b(default|local|names)\s*$`)
	resetting = regexp.MustCompile(`(?is)\breset\s|set_config\s*\([^,]*,\s*null\b`)
)

func isReset(r *state.Request) bool {
	if !likeReset.MatchString(r.Shape) {
		return false
	}
	tree, _ := r.Tree() // it has been parsed before
	kind := tree.GetVariableSetStmt().GetKind()
	return kind == pg.VariableSetKind_VAR_SET_DEFAULT || kind == pg.VariableSetKind_VAR_RESET || kind == pg.VariableSetKind_VAR_RESET_ALL
}

const standbyOption = "cleave.standby"

// Set handles SET and RESET. Inside runs one that is an ordinary statement.
func (k *Keeper) Set(r *state.Request, inside func(*txn.Participant, *state.Request) (string, error)) (string, error) {
	tx := &k.Tx
	if r.Local && r.Alone {
		k.Warn(sqlstate.NoActiveTransaction, "SET LOCAL can only be used in transaction blocks")
	}
	p := tx.Participant(k.NearestStore())
	if r.Name == "seed" {
		return inside(p, r)
	} else if namesTablespaces(r) {
		p = tx.Participant(k.Stores.First())
	}
	queries, resets := []wire.Query{r.Plain()}, isReset(r)
	if resets {
		queries = append(queries, k.backToStartup(r)...)
	}
	if slices.ContainsFunc(queries, func(q wire.Query) bool { return q.Params != nil }) { // unlike SET, an assignment takes a snapshot
		if err := k.Tx.BeforeSnapshot(p); err != nil {
			return "", err
		}
	}
	tx.ChangedSettings, tx.SettingsLast = true, tx.SettingsLast || !r.Local
	results, err := k.Tx.Exec(p, slices.Concat(queries, k.envQueries())...)
	if err != nil {
		return "", err
	}
	k.noteSet(p, r)
	if queries[0], err = k.forAnyStore(p, r, queries[0]); err != nil {
		return "", err
	}
	for _, q := range queries {
		l := state.Logged{Query: q, Locals: []string{r.Name}, Resets: resets}
		if !r.Local {
			l.Origin = &state.Setter{By: p, Name: r.Name, Sure: true}
		}
		tx.Record(l, p)
	}
	options := k.Env.Choices
	if resets && r.Name == "" {
		byDefault, _ := k.Defaults.Value(standbyOption)
		options.Standby, _ = analyze.ParseBool(cmp.Or(k.Startup[standbyOption], byDefault))
	} else if analyze.IsOption(r.Name) {
		shown, err := k.Tx.Exec(p, optionsQuery)
		if err != nil {
			return "", err
		}
		options = readOptions(shown[0])
	}
	e, err := makeEnv(p.Conn(), results[len(queries):], options)
	if err == nil && !resets && slices.Contains(RoleSettings, r.Name) {
		err = k.confirmRole(e.Role)
	}
	if err != nil {
		return "", err
	}
	k.SetEnv(e)
	k.NoRows(r)
	return results[0].Tag, nil
}

// noteSet notes which settings a SET or RESET has changed.
func (k *Keeper) noteSet(p *txn.Participant, r *state.Request) {
	tx := &k.Tx
	switch {
	case r.Name == "" || strings.Contains(strings.ToLower(r.Shape), "characteristics"):
		k.changed.Of(p).unknown, tx.SettingsLast, tx.ResetAll = true, true, tx.ResetAll || r.Name == ""
		for _, other := range tx.Participants() { // RESET ALL takes the epochs too
			other.ForgetEpochs()
		}
	case !r.Local:
		k.changed.Of(p).names = append(k.changed.Of(p).names, r.Name)
	}
	for _, other := range tx.Participants() {
		delete(k.changed.Of(other).wasReset, r.Name)
	}
	k.Define(r.Name)
}

// RiskSettings comes before a statement that may change settings, which leaves its traces even if it fails.
func (k *Keeper) RiskSettings(p *txn.Participant, r *state.Request) {
	if r.State.SetsLocally {
		for _, name := range r.Settings {
			if IsCustom(name) {
				p.Conn().MayDefine(name)
			}
		}
		return
	}
	k.Tx.ChangedSettings, k.Tx.SettingsLast = true, true
	k.Tx.CommitsWithin = k.Tx.CommitsWithin || r.Commits && r.Alone
	c := k.changed.Of(p)
	c.unknown, c.unread, c.opaque = true, true, c.opaque || r.Opaque
	c.resets = c.resets || r.State.Resets || state.Mentions(r, resetting)
	k.changed.Of(p).note(append(namedByCalls(r), k.settingNames(r)...)...)
	k.noteObscure(p, r)
	forgetDeallocated(p, r)
}

// MayHaveChanged returns the names that RiskSettings has found for a participant.
func (k *Keeper) MayHaveChanged(p *txn.Participant) []string { return k.changed.Of(p).names }

// LogLocalSettings follows a statement that only gives settings values for the transaction. Other participants can repeat it.
func (k *Keeper) LogLocalSettings(r *state.Request) error {
	k.Tx.Record(state.Logged{Query: r.Query.Clone(), Locals: r.Settings}, r.RanAt)
	builtIn := false
	for _, name := range r.Settings {
		k.Define(name)
		builtIn = builtIn || !IsCustom(name)
	}
	if !builtIn {
		return nil
	}
	results, err := k.Tx.Exec(r.RanAt, k.envQueries()...)
	if err != nil {
		return err
	}
	return k.takeEnv(r.RanAt, results)
}

// LearnSettings follows a statement that may have changed settings out of the router's sight. It asks for the
// statement's other leftovers in the same pipeline, and hands their row to take.
func (k *Keeper) LearnSettings(r *state.Request, leftovers wire.Query, take func(row [][]byte) error) error {
	tx, p := &k.Tx, r.RanAt
	forgetDeallocated(p, r)
	results, err := k.Tx.ExecForeseen(p, k.changed.Of(p).learnt, k.learningQueries(r, leftovers)...)
	if err != nil {
		return err
	}
	k.changed.Of(p).wroteNothing = k.endsAtOnce(r) && !state.IsTrue(results[2].Rows[0][1])
	found, restored := k.settingsIn(p, results[0], !k.changed.Of(p).wroteNothing)
	for name := range found {
		if k.Define(name); r.State.ComputesSetting {
			k.changed.Of(p).note(name)
		}
	}
	k.changed.Of(p).unread = false
	if err := take(results[1].Rows[0]); err != nil {
		return err
	}
	named, assignments := namedByCalls(r), slices.Concat(r.State.Assignments, analyze.OwnAssignments(r.SQL, r.Query.Params), state.Passed(r, analyze.AssignmentsIn))
	var sources map[string]state.Source
	if !k.changed.Of(p).wroteNothing {
		sources = k.sourcesIn(results[0], restored)
	}
	for _, q := range pool.Assignments(found, true) {
		name := string(q.Params[0])
		o := &state.Setter{By: p, Name: name, Value: string(q.Params[1]), Named: slices.Contains(named, name), Source: sources[name]}
		for _, a := range assignments {
			if a.Name == name || a.Name == catalog.AnySetting && (!a.Resets || !slices.Contains(RoleSettings, name)) {
				o.MayLast, o.MayBeLocal, o.MaySet = o.MayLast || a.Lasting, o.MayBeLocal || a.Local, o.MaySet || !a.Resets && (a.Name == name || speaksOf(r, name))
			}
		}
		tx.Record(state.Logged{Query: pool.UnlessSet(q), Origin: o}, p)
	}
	if string(results[2].Rows[0][0]) == "on" {
		tx.Record(state.Logged{Query: wire.Query{SQL: `SET TRANSACTION READ ONLY`}, Mode: true}, p)
	}
	if len(restored) > 0 {
		if results, err = k.Tx.Exec(p, append(pool.Assignments(restored, true), k.envQuery())...); err != nil {
			return err
		}
	}
	return k.takeEnv(p, results[len(results)-1:])
}

// settingsQuery reads the settings that the session had, or that the participant may have changed, and whether each was set.
// It searches all of PostgreSQL's, which takes half a millisecond, only on a condition.
// Locals says that the transaction is still open.
func (k *Keeper) settingsQuery(p *txn.Participant, condition string, locals bool) wire.Query {
	names := slices.Concat(k.changed.Of(p).names, slices.Sorted(maps.Keys(k.Settings.Values())), RoleSettings)
	sql := `SELECT pg_catalog.unnest(pg_catalog.string_to_array(pg_catalog.concat_ws(',', $1::text, nullif(pg_catalog.current_setting('cleave.named', true), '')), ',')) AS name,
		false AS own`
	if k.changed.Of(p).unknown {
		names = append(names, k.loggedNames(locals)...) // the search misses one that has been reset
		sql += ` UNION SELECT lower(name), true FROM pg_catalog.pg_settings WHERE ` + condition + ` AND source = 'session' AND name NOT LIKE 'transaction\_%'
			AND (name, setting) <> ('log_parameter_max_length', '0')` // pool.HideParameters set that, and the role may not
	}
	return wire.Text(`SELECT name, value, pg_catalog.bool_or(own) FROM (`+sql+`) n, pg_catalog.current_setting(name, true) value
		WHERE value IS NOT NULL AND name <> 'seed' GROUP BY 1, 2`, strings.Join(names, ","))
}

// loggedNames returns the settings that the transaction is known to have changed, in any store.
func (k *Keeper) loggedNames(locals bool) (names []string) {
	for _, l := range k.Tx.Log {
		if l.Origin != nil && (locals || l.Origin.Sure || l.Origin.MayLast && l.Origin.Source == state.NotSet) {
			names = append(names, l.Origin.Name)
		} else if locals {
			names = append(names, l.Locals...)
		}
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool {
		return name == "" || strings.HasPrefix(name, "transaction") || isOwnSetting(name)
	})
}

// settingsIn takes the result of settingsQuery, without the settings that only another session has defined. A connection
// does not know the session's start-up values, so those are restored where code has run RESET.
func (k *Keeper) settingsIn(p *txn.Participant, r wire.Result, searched bool) (values, restored map[string]string) {
	values, restored = map[string]string{}, map[string]string{}
	for _, row := range r.Rows {
		name, value := string(row[0]), string(row[1])
		if isOwnSetting(name) || value == "" && !k.Settings.Has(name) && p.Conn().Knows(name) {
			continue
		}
		if start, ok := k.Startup[name]; ok && start != value && searched && k.changed.Of(p).unknown && k.wasReset(p, name, value, state.IsTrue(row[2])) {
			value, restored[name] = start, start
		}
		values[name] = value
	}
	return values, restored
}

// wasReset goes by the value for the settings whose source PostgreSQL does not list.
func (k *Keeper) wasReset(p *txn.Participant, name, value string, set bool) bool {
	if !IsCustom(name) && !slices.Contains(RoleSettings, name) {
		if c := k.changed.Of(p); !set {
			if c.wasReset == nil {
				c.wasReset = map[string]string{}
			}
			c.wasReset[name] = value
		}
		was, ok := k.changed.Of(p).wasReset[name]
		return ok && was == value
	}
	plain, _ := p.Conn().Defaults.Value(name)
	return k.changed.Of(p).resets && value == plain
}

// KeepSettings makes what a committed transaction changed the session's own. A session that cannot find that out
// is closed, because its later statements would run under the wrong settings.
func (k *Keeper) KeepSettings(hangUp func() error) {
	e := k.Tx.Env
	defer func() { k.SetEnv(e) }()
	if !k.Tx.SettingsLast {
		return
	}
	after, lasting, sources := k.Settings.Values(), map[*txn.Participant]map[string]string{}, 0
	var last *txn.Participant
	var shown []map[string]state.Source
	for _, p := range k.Tx.Participants() {
		if k.changed.Of(p).lasted.Answers() == nil && k.mayWeakenCommit(p) && k.Tx.AwaitStandbys(p) != nil {
			_ = hangUp() // which tells the client that the outcome is unknown
		}
		k.custom.obscure = k.custom.obscure || k.changed.Of(p).obscure
		if p.Conn() == nil || k.changed.Of(p).names == nil && !k.changed.Of(p).unknown {
			continue
		}
		read, results, err := k.readLasting(p)
		if err != nil {
			k.Doomed = state.ErrSessionLost(p.Store)
			return
		}
		found, restored := k.settingsIn(p, results[0], true)
		if lasting[p] = found; k.changed.Of(p).unknown {
			shown = append(shown, k.sourcesIn(results[0], restored))
		}
		k.takeResidue(p, results[1:])
		k.changed.Of(p).unread = false
		e, last, sources = read, p, sources+1+len(restored)
	}
	k.dropOverridden(lasting)
	k.keepSources(shown)
	for _, p := range k.Tx.Participants() {
		k.noteLasting(p, lasting[p], after)
	}
	if k.Tx.ChangedSchema && last != nil {
		k.renewRoleNames(last, after)
	}
	k.identifyRoles(after)
	before := k.Settings
	if k.Settings = pool.AcceptedSettings(after); sources > 1 || sources == 1 && k.changed.Of(last).wiping && k.Settings.Key() != before.Key() { // no connection has all the changes
		if merged, err := k.envOn(last.Conn()); err != nil {
			k.Doomed = state.ErrSessionLost(last.Store)
		} else {
			e = merged
		}
	}
}

// envOn gives a connection the session's settings, and reads them.
func (k *Keeper) envOn(conn *pool.Conn) (*state.Env, error) {
	conn.Unsettle()
	if err := conn.Use(k.Settings); err != nil {
		return nil, err
	}
	e, _, err := k.readEnv(conn)
	return e, err
}

// noteLasting adds to after those of a participant's settings that the session did not have before the transaction.
func (k *Keeper) noteLasting(p *txn.Participant, found, after map[string]string) {
	before := k.Settings.Values()
	role, _ := k.Defaults.Value("role")
	unset := map[string]string{"role": role, "session_authorization": k.Login.User}
	for name, value := range found {
		old, had := before[name]
		plain, namesRole := unset[name]
		_, atStart := k.Startup[name]
		switch {
		case had && old == value, !had && namesRole && value == plain:
		case old == pool.Defined && value == "" && !slices.Contains(k.changed.Of(p).names, name):
		case namesRole && value == plain && !atStart: // so that it shares connections with sessions that never left it
			delete(after, name)
		default:
			after[name] = value
		}
	}
}

// Settle notes on a participant's connection what the transaction has done to its settings, before it goes back.
func (k *Keeper) Settle(p *txn.Participant) {
	if k.Tx.SettingsLast && !p.Wiped {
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
	if k.changed.Of(p).spoilt {
		p.Conn().Close()
	}
}

// AdoptSettings makes values the session's settings, outside a transaction. At a login, the store judges them even if the connection
// has them already, as it may have taken them under rights that have been revoked.
func (k *Keeper) AdoptSettings(values map[string]string) error {
	if k.Settings != nil { // DISCARD ALL leaves them defined
		for _, name := range k.Settings.Custom() {
			if _, kept := values[name]; !kept && !strings.HasPrefix(name, pool.StartsWith) {
				values[name] = pool.Defined
			}
		}
	}
	for _, setting := range RoleSettings {
		if name, ok := values[setting]; ok && !k.admitted {
			if _, err := k.lookUpRole(name); err != nil {
				return err
			}
		}
	}
	k.identifyRoles(values)
	settings, assignments := pool.NewSettings(values), pool.Assignments(values, true)
	if k.admitted { // they are those of its login, or the defaults of that time
		settings = pool.AcceptedSettings(values)
		for i, q := range assignments {
			assignments[i] = pool.UnlessSet(q)
		}
	}
	return k.Tx.WithRetries(func() error {
		conn, err := k.Pools.Get(k.Tx.Context(), k.Tracker.AnyStore(), k.Login, settings, pool.Alone)
		if err != nil {
			return err
		}
		defer conn.Release()
		k.Defaults, k.Settings = cmp.Or(k.Defaults, conn.Defaults), settings
		if err := k.KeepDefaults(conn); err != nil {
			return err
		}
		var e *state.Env
		if slices.ContainsFunc(RoleSettings, k.Settings.Has) { // under which the others could not be set
			e, err = k.envOn(conn)
		} else {
			e, _, err = k.readEnv(conn, assignments...)
		}
		if err == nil {
			k.Settings, k.admitted = pool.AcceptedSettings(k.Settings.Values()), true
			k.SetEnv(e)
		}
		return err
	})
}
