package router

import (
	"encoding/json"
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/cross/foreignkey"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// hiddenDDL is a row of cleave.hidden_ddl: a command that a function or an event trigger has run in one store.
type hiddenDDL struct{ command, object, stack, actor string }

// referenceWrite is the command of a write to the table whose rows every store has.
const referenceWrite = "WRITE"

var endOfStatement = regexp.MustCompile(`"(\n(PL/|SQL (function|statement|expression) )|$)`)

// statements returns those of the string that the command was in, which the call stack quotes as it stands.
func (h hiddenDDL) statements() (texts []string) {
	quoted, ok := strings.CutPrefix(h.stack, `SQL statement "`)
	if !ok {
		return nil
	}
	for _, end := range endOfStatement.FindAllStringIndex(quoted, -1) {
		sql := quoted[:end[0]]
		trees, err := analyze.Parse(sql)
		if err != nil {
			continue
		}
		for _, t := range trees {
			text := sql[t.StmtLocation:]
			if t.StmtLen > 0 {
				text = text[:t.StmtLen]
			}
			texts = append(texts, text)
		}
		break
	}
	return texts
}

// path returns the search_path that the command ran under.
func (h hiddenDDL) path() []string {
	var actor struct {
		Role     string
		Settings map[string]string
	}
	_ = json.Unmarshal([]byte(h.actor), &actor) // it was of type jsonb
	path := catalog.SplitPath(actor.Settings["search_path"])
	if i := slices.Index(path, "$user"); i >= 0 {
		path[i] = actor.Role
	}
	return path
}

func (h hiddenDDL) refuse(why string) *pgconn.PgError {
	e := sqlstate.Errorf(sqlstate.Unsupported, "a function's %s of %s cannot be repeated in the other stores: %s", h.command, h.object, why)
	e.Hint = "Send it as a statement of its own."
	return e
}

// replayHidden follows a statement whose functions have run DDL in its store.
func (d *ddl) replayHidden(origin *txn.Participant) error {
	d.tx.ChangedSchema, d.tx.analyzer = true, nil
	stores, err := d.schemaHolders()
	if err != nil {
		return err
	}
	keys := foreignkey.NoSchemaChange(d.token)
	for _, at := range stores {
		p := d.tx.Participant(at)
		p.Writer = true
		if err := d.tx.AwaitBarrier(p, anyDDL); err != nil {
			return err
		}
		if _, err := d.tx.Exec(p, d.broadcasting()); err != nil {
			return err
		}
	}
	// What the first store's event triggers make of it goes the same way.
	for _, from := range slices.Compact([]*txn.Participant{origin, d.tx.Participant(stores[0])}) {
		if err := d.replayFrom(from, stores, keys); err != nil {
			return err
		}
	}
	var born births
	for i := 0; i < len(stores) && len(d.tx.View.Catalog.Groups) > 0; i++ {
		if err := born.place(d.sessionState, d.tx.Participant(stores[i])); err != nil {
			return err
		}
	}
	if len(stores) > 1 {
		if _, err := d.tx.Exec(origin, wire.Text(`SELECT cleave.require_nothing_stranded($1)`, d.token)); err != nil {
			return err
		}
	}
	for _, at := range stores {
		if err := d.reconcile(d.tx.Participant(at), stores, keys); err != nil {
			return keys.Explain(err)
		}
	}
	d.tx.analyzer = nil
	return d.finishKeyChange(keys)
}

func (d *ddl) replayFrom(from *txn.Participant, stores []*store.Store, keys *foreignkey.SchemaChange) error {
	commands, err := d.takeHidden(from)
	for _, at := range stores {
		if err == nil && at != from.Store {
			err = d.replay(from.Store, d.tx.Participant(at), commands, keys)
		}
	}
	return err
}

// followNested follows a store's share of a broadcast. Nested is what the first store's functions and event triggers have run.
func (d *ddl) followNested(p *txn.Participant, r *request, keys *foreignkey.SchemaChange, nested *[]hiddenDDL) (err error) {
	if p.Store.Index == 0 {
		*nested, err = d.takeHidden(p)
		return err
	}
	if !r.HiddenDDL {
		return d.replay(d.stores.First(), p, *nested, keys)
	}
	own, err := d.takeHidden(p)
	if err == nil && !slices.EqualFunc(own, *nested, func(a, b hiddenDDL) bool { return a.command == b.command && a.object == b.object }) {
		e := sqlstate.Errorf(sqlstate.Unsupported, "the statement ran other DDL in store %s than in the first", p.Store.Name)
		e.Hint = "Send its DDL as statements of their own."
		return e
	}
	return err
}

func (d *ddl) takeHidden(p *txn.Participant) (commands []hiddenDDL, _ error) {
	results, err := d.tx.Exec(p, wire.Text(`SELECT * FROM cleave.take_hidden_ddl($1)`, d.token), wire.Query{SQL: `
		SELECT FROM pg_catalog.pg_event_trigger WHERE evtenabled <> 'D' AND NOT pg_catalog.starts_with(evtname, 'cleave_')`})
	if err != nil {
		return nil, err
	}
	if len(results[1].Rows) > 0 && !slices.ContainsFunc(d.tx.Participants(), (*txn.Participant).CannotPrepare) {
		p.MustDecide = true // an event trigger may have sent a notification
	}
	for _, row := range results[0].Rows {
		commands = append(commands, hiddenDDL{string(row[0]), string(row[1]), string(row[2]), string(row[3])})
	}
	return commands, nil
}

// replay repeats in one store the commands that another has run.
func (d *ddl) replay(from *store.Store, to *txn.Participant, commands []hiddenDDL, keys *foreignkey.SchemaChange) error {
	for len(commands) > 0 {
		h, texts := commands[0], commands[0].statements()
		if h.command == referenceWrite {
			if err := d.copyReferenceRows(to); err != nil {
				return err
			}
			commands = slices.DeleteFunc(slices.Clone(commands), func(h hiddenDDL) bool { return h.command == referenceWrite })
			continue
		}
		if texts == nil {
			return h.refuse("only PL/pgSQL tells its text")
		}
		// A string is repeated whole, and has left a row for each of its commands that changed something.
		n := 1
		for len(texts) > 1 && n < len(commands) && commands[n].stack == h.stack {
			n++
		}
		if n > len(texts) {
			return h.refuse("its string of statements ran several times")
		}
		commands = commands[n:]
		for _, text := range texts {
			if err := d.replayStatement(from, to, h, text, keys); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *ddl) copyReferenceRows(to *txn.Participant) error {
	results, err := d.tx.Exec(d.tx.Participant(d.stores.First()), wire.Text(`SELECT cleave.reference_rows($1)`, d.token))
	if err == nil {
		_, err = d.tx.Exec(to, wire.Text(`SELECT cleave.adopt_reference_rows($1, $2)`, d.token, string(results[0].Rows[0][0])))
	}
	return err
}

func (d *ddl) replayStatement(from *store.Store, to *txn.Participant, h hiddenDDL, text string, keys *foreignkey.SchemaChange) error {
	r, err := d.replayable(from, h, text, keys)
	if r == nil || err != nil {
		return err
	}
	g, err := d.aroundEvaluation(r)
	if err != nil {
		return err
	}
	call := wire.Text(`SELECT cleave.replay_ddl($1, $2, $3)`, d.token, r.SQL, h.actor)
	_, err = d.tx.Exec(to, slices.Concat(g.before, []wire.Query{call}, g.after)...)
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && (sqlstate.IsRefusal(err) || e.Code == sqlstate.StaleEpoch) {
		return h.refuse("store " + to.Store.Name + " says: " + e.Message) // and the function might have caught that
	}
	return err
}

// replayable returns a statement as the other stores must run it, or nil if it changes no schema.
func (d *ddl) replayable(from *store.Store, h hiddenDDL, text string, keys *foreignkey.SchemaChange) (*request, error) {
	found, err := d.tx.View.Analyzer.Get(text, h.path())
	if err != nil {
		return nil, err
	}
	r := &request{Statement: found[0], query: wire.Query{SQL: text, Once: true}}
	elsewhere := func(rel *catalog.Relation) bool { return d.tx.View.Place(rel.Root.Group).Store != from }
	switch {
	case r.Kind == analyze.Set || r.Temp:
		return nil, h.refuse("it is in one string with a setting or a temporary object")
	case r.Kind != analyze.DDL:
		return nil, nil
	case r.Inner != 0 && from.Index != 0:
		return nil, h.refuse("the new relation's rows belong in the first store")
	case r.Time.InText && r.Inner == 0 && slices.ContainsFunc(r.Writes, elsewhere):
		return nil, h.refuse("it reads the time")
	}
	tree, err := r.Tree()
	if err != nil {
		return nil, err
	}
	if r.Inner != 0 {
		create := analyze.AsCreateTableAs(tree)
		create.Into.SkipData = true
		return d.derive(r, &pg.Node{Node: &pg.Node_CreateTableAsStmt{CreateTableAsStmt: create}})
	}
	if err := d.admitWhileMoving(r); err != nil {
		return nil, err
	}
	own, err := d.planKeyChange(r)
	if err != nil {
		return nil, err
	}
	if !own.LeavesAsItIs(r.SQL) {
		return nil, h.refuse("it makes or changes a foreign key between stores")
	}
	keys.Include(own)
	return r, nil
}
