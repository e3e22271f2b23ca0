package router

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/cross/foreignkey"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// replication matches DDL on publications and subscriptions, which are each store's own.
var replication = regexp.MustCompile(`(?i)^(create|alter|drop|comment\s+on)\s+(publication|subscription)\b`)

// changeSchema runs a DDL statement.
func (s *session) changeSchema(r *request) (string, error) {
	if tag, done, err := s.changeTempFunction(r); done {
		return tag, err
	}
	if r.Temp || s.usesTemporary(r.Plan) && r.Inner == 0 {
		return s.changeTemporary(r)
	}
	if r.LargeObjects && r.Inner == 0 { // which the first store alone has
		return s.broadcast([]*store.Store{s.stores.First()}, r, foreignkey.NoSchemaChange(s.token))
	}
	if replication.MatchString(r.Shape) {
		return s.runOnEach([]*store.Store{s.stores.First()}, r)
	}
	if err := s.admitWhileMoving(r); err != nil {
		return "", err
	}
	if r.NoTransaction {
		return s.changeSchemaInSteps(r)
	}
	stores, err := s.schemaHolders()
	if err != nil {
		return "", err
	}
	if len(stores) > 1 && r.Inner != 0 {
		return s.createFromQuery(stores, r)
	}
	keys, err := s.planKeyChange(r)
	if err != nil {
		return "", err
	}
	return s.broadcast(stores, r, keys)
}

// changeTemporary runs DDL on temporary objects, which the first store alone has.
func (s *session) changeTemporary(r *request) (string, error) {
	if r.Inner != 0 {
		return s.run(r)
	}
	tree, err := r.Tree()
	if err != nil {
		return "", err
	}
	if !r.Temp && len(r.Writes) > 0 && len(s.tx.View.Seeded) > 1 && tree.GetViewStmt() == nil {
		return "", sqlstate.Errorf(sqlstate.Unsupported, "one DDL statement cannot name both a temporary relation and %s", r.Writes[0])
	}
	tag, err := s.runAt(s.tx.Participant(s.stores.First()), r)
	if err != nil {
		return "", err
	}
	return tag, s.noteTemporary(r)
}

// broadcast runs DDL on every store that has the schema, inside the client's transaction. The first store goes first,
// so that two schema changes cannot wait for each other, and its replies are the ones that the client gets.
func (s *session) broadcast(stores []*store.Store, r *request, keys *foreignkey.SchemaChange) (tag string, err error) {
	s.tx.ChangedSchema, s.tx.analyzer = true, nil
	var nested []hiddenDDL
	var born births
	for _, at := range stores {
		p := s.tx.Participant(at)
		p.Writer = true
		told, err := s.changeStore(p, r, keys)
		if at.Index == 0 {
			tag = told
		}
		if err == nil && len(stores) > 1 {
			err = s.followNested(p, r, keys, &nested)
		}
		if err == nil && len(s.tx.View.Catalog.Groups) > 0 {
			err = born.place(s, p)
		}
		if err == nil {
			err = s.reconcile(p, stores, keys)
		}
		if err != nil {
			return "", s.blameFollower(r, at, keys.Explain(s.explainPlaceholder(at, r, err)))
		}
	}
	if err := s.shareVerifiers(stores, r); err != nil {
		return "", err
	}
	if err := s.noteRoleWrites(stores); err != nil {
		return "", err
	}
	return tag, s.finishKeyChange(keys)
}

// changeStore runs one store's share of a broadcast.
func (s *session) changeStore(p *txn.Participant, r *request, keys *foreignkey.SchemaChange) (tag string, err error) {
	before, after, err := s.aroundEvaluation(r)
	if err != nil {
		return "", err
	}
	before = slices.Concat([]wire.Query{s.broadcasting()}, keys.Before, before)
	if p.Store.Index != 0 {
		elsewhere, err := ddlElsewhere(r)
		if err == nil {
			_, err = s.tx.Exec(p, slices.Concat(before, []wire.Query{elsewhere}, after)...)
		}
		return "", err
	}
	if _, err := s.tx.Exec(p, before...); err != nil {
		return "", err
	}
	if tag, err = s.runInside(p, r); err == nil && len(after) > 0 {
		_, err = s.tx.Exec(p, after...)
	}
	return tag, err
}

// aroundEvaluation returns what goes before and after DDL that may evaluate functions, which must not take a placeholder for its table.
func (s *session) aroundEvaluation(r *request) (before, after []wire.Query, _ error) {
	tree, err := r.Tree()
	if err != nil || len(s.tx.View.Seeded) < 2 {
		return nil, nil, err
	}
	alter := tree.GetAlterTableStmt()
	attaches := len(analyze.Find[*pg.PartitionBoundSpec](tree)) > 0 // every store keeps a bound's value
	if (alter != nil || attaches || tree.GetAlterDomainStmt() != nil) && len(analyze.Find[*pg.FuncCall](tree)) > 0 {
		before, after = []wire.Query{s.countUses(false)}, []wire.Query{s.confirmUses()}
	}
	if alter == nil || attaches {
		return before, after, nil
	}
	schemas := r.Path
	if alter.Relation.Schemaname != "" {
		schemas = []string{alter.Relation.Schemaname}
	}
	var names []string
	for _, schema := range schemas {
		names = append(names, pgx.Identifier{schema, alter.Relation.Relname}.Sanitize())
	}
	begin := wire.Text(`SELECT cleave.begin_alter($1, pg_catalog.string_to_array($2, pg_catalog.chr(1)))`, s.token, strings.Join(names, "\x01"))
	return append(before, begin), append(after, wire.Query{SQL: `SET LOCAL cleave.alters_shell = off`}), nil
}

// reconcile ends a store's share of a broadcast.
func (s *session) reconcile(p *txn.Participant, stores []*store.Store, keys *foreignkey.SchemaChange) error {
	grouped := len(s.tx.View.Catalog.Groups) > 0
	if grouped {
		if err := keys.After(s.tx.Context(), s.tx.Execer(p)); err != nil {
			return err
		}
	}
	var after []wire.Query
	if grouped || len(stores) > 1 {
		after = append(after, wire.Query{SQL: `SELECT cleave.reconcile()`})
	}
	_, err := s.tx.Exec(p, append(after, wire.Text(`SELECT cleave.end_broadcast($1)`, s.token))...)
	p.Conn().ForgetPrepared()
	return err
}

// shareVerifiers gives the other stores the first one's form of the passwords that a statement has set.
func (s *session) shareVerifiers(stores []*store.Store, r *request) error {
	if len(stores) == 1 || !r.HiddenDDL && !strings.Contains(strings.ToLower(r.Shape), "password") {
		return nil
	}
	results, err := s.tx.Exec(s.tx.Participant(stores[0]), wire.Text(`SELECT cleave.new_verifiers($1)`, s.token))
	if err != nil {
		return err
	}
	adopt := wire.Text(`SELECT cleave.adopt_verifiers($1, $2)`, s.token, string(results[0].Rows[0][0]))
	for _, at := range stores[1:] {
		if _, err := s.tx.Exec(s.tx.Participant(at), adopt); err != nil {
			return err
		}
	}
	return nil
}

// replan gives a statement a plan for the schema as its own transaction has changed it. Loading that takes a while, so
// plain DDL, which runs everywhere in any case, does without.
func (s *session) replan(r *request) error {
	tx := &s.tx
	usesRows := r.Kind <= analyze.Truncate || r.Kind == analyze.Declare || r.Kind == analyze.DDL && r.Temp && r.Inner != 0
	if tx.ChangedSchema && usesRows {
		_, err := s.catalogInTransaction()
		if err == nil {
			r.Statement, err = s.analyzeAgain(r.Statement)
		}
		if err != nil {
			return err
		}
	}
	return s.planTempCalls(r)
}

// currentCatalog is the latest that the transaction has loaded.
func (s *session) currentCatalog() *catalog.Catalog {
	return cmp.Or(s.tx.analyzer, s.tx.View.Analyzer).Catalog()
}

// catalogInTransaction returns the schema as the transaction has changed it.
func (s *session) catalogInTransaction() (*catalog.Catalog, error) {
	if s.tx.analyzer == nil {
		results, err := s.tx.Exec(s.tx.Participant(s.stores.First()), wire.Text(catalog.LoadSQL, s.token, s.tx.View.Catalog.Stamps()))
		if err != nil {
			return nil, err
		}
		changed, err := catalog.Decode(results[0].Rows[0][0], s.tx.View.Catalog)
		if err != nil {
			return nil, err
		}
		s.tx.analyzer = analyze.NewCache(changed)
	}
	return s.tx.analyzer.Catalog(), nil
}

// broadcasting tells a store that the transaction's next statements run on every store that they concern.
func (s *session) broadcasting() wire.Query {
	return wire.Text(`SELECT cleave.broadcast($1, true)`, s.token)
}

// schemaHolders returns the seeded stores, the first store first. No other can be seeded until the transaction ends.
func (s *session) schemaHolders() ([]*store.Store, error) {
	lock := wire.Query{SQL: `SELECT pg_catalog.pg_advisory_xact_lock_shared(pg_catalog.hashtextextended('cleave ddl', 0))`}
	if _, err := s.tx.Exec(s.tx.Participant(s.stores.First()), lock); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(s.tx.Context(), store.HoldLimit)
	defer cancel()
	var seeded []*store.Store
	for _, at := range s.stores.All() {
		g := at.Last()
		if g == nil || !g.State.Seeded {
			var err error
			if g, err = at.Refresh(ctx); err != nil {
				return nil, err
			}
		}
		if g.State.Seeded {
			seeded = append(seeded, at)
		}
	}
	return seeded, nil
}

// changeSchemaInSteps runs DDL that cannot be in a transaction, such as CREATE INDEX CONCURRENTLY, a store at a time.
func (s *session) changeSchemaInSteps(r *request) (string, error) {
	if _, err := s.planKeyChange(r); err != nil {
		return "", err
	}
	for _, rel := range r.Writes { // the store's own check comes too late, and finds no lock to go by
		err := s.tx.Aside(s.stores.First(), s.login, s.settings, func(conn *pool.Conn) error {
			_, err := conn.Exec(s.tx.Context(), wire.Text(`SELECT cleave.require_team($1)`, strconv.Itoa(rel.Root.Group)))
			return err
		})
		if err != nil {
			return "", err
		}
	}
	s.tx.ChangedSchema = true
	if len(s.tx.View.Seeded) > 1 && len(r.Writes) > 0 {
		return s.changeIndexes(r, false)
	}
	return s.runOnEach(s.tx.View.Seeded, r)
}

// maintain runs VACUUM, ANALYZE and their like where the named tables are, or everywhere if none is named.
func (s *session) maintain(r *request) (string, error) {
	rebuilds := len(s.tx.View.Seeded) > 1 && strings.HasPrefix(strings.ToLower(r.Shape), "reindex")
	if rebuilds && len(r.Writes) > 0 {
		return s.changeIndexes(r, true)
	}
	if len(r.Writes) == 0 && !r.Unknown {
		s.tx.SurveyOwners()
		if rebuilds { // the first store goes last, or it could show an index as valid that its owner cannot build
			return s.runOnEach(slices.Concat(s.tx.View.Owners[1:], s.tx.View.Owners[:1]), r)
		}
		return s.runOnEach(s.tx.View.Owners, r)
	}
	var homes []*store.Store
	if r.Unknown || strings.HasPrefix(strings.ToLower(r.Shape), "cluster") { // which the catalog shows
		homes = append(homes, s.stores.First())
	}
	for _, rel := range r.Writes {
		at, err := s.tx.Locate(rel, false)
		if err != nil {
			return "", err
		}
		if !slices.Contains(homes, at) {
			homes = append(homes, at)
		}
	}
	return s.runOnEach(homes, r)
}

func (s *session) runOnEach(stores []*store.Store, r *request) (tag string, err error) {
	for _, at := range stores {
		p := s.tx.Participant(at)
		p.Writer = true
		switch {
		case r.alone && r.Kind == analyze.DDL:
			tag, err = s.broadcastAlone(p, r)
		case r.alone:
			tag, err = s.runAlone(p, r)
		default:
			tag, err = s.runInside(p, r)
		}
		if err != nil {
			return "", err
		}
		r.portal.Describe = false
	}
	return tag, nil
}
