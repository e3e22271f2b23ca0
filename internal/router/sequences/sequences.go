package sequences

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// SupplySequences puts the session's values in place of a statement's calls of currval and lastval. A call that may
// follow a draw in the same statement is left for the store to answer, as is any inside a function.
func (seq *Tracker) SupplySequences(r *state.Request) error {
	seq.sequenceUsers.LoadOrStore(seq.Login.User, asksRouter)
	if err := seq.ReadBackDraws(); err != nil {
		return err
	}
	err := seq.RewriteTree(r, func(tree *pg.Node) (bool, error) {
		drawn, err := seq.drawnBy(r, tree)
		if err != nil {
			return false, err
		}
		unseen := drawsUnseen(drawn) && (drawn.Unknown || !seq.insertsPlainRow(r, tree))
		changed := analyze.ReplaceCalls(tree, func(n *pg.Node) (name, sql string) {
			if name = seq.valueCall(r, n); name != "" && r.Kind == analyze.Declare {
				err = unsupported.Currval.Errorf("a cursor cannot call %s, whose value may change before it is read; pass the value in", name)
			} else if name != "" && err == nil {
				sql, err = seq.sequenceValue(r, n.GetFuncCall(), drawn, unseen)
			}
			if sql == "" {
				return "", ""
			}
			return name, sql
		})
		return changed, err
	})
	if err != nil || !r.LastValue {
		return err
	}
	return seq.refuseForgotten(r)
}

// refuseForgotten comes before a statement whose calls a store must answer, from what the participant has drawn.
func (seq *Tracker) refuseForgotten(r *state.Request) error {
	home, err := seq.MainHome(r)
	if err != nil {
		return err
	}
	p := seq.Tx.Participant(home)
	if seq.conns.Of(p).noted || seq.drewOutside {
		seq.sequenceUsers.Store(seq.Login.User, asksStore)
		e := sqlstate.Errorf(sqlstate.Retry, "a function asks for a value that its transaction drew beside a hot row, or a sequence with a CACHE")
		e.Hint = "Nothing was applied. Run the transaction again, and the store will keep its values apart."
		return e
	}
	if mayDraw := r.Opaque || r.State.Nextval || r.MayWrite && len(r.Sequences) > 0; !mayDraw && seq.lacks(p, r) {
		return errForgotten()
	}
	return nil
}

// lacks says whether a statement may ask a participant for a value that the session has, and it has not.
func (seq *Tracker) lacks(p *txn.Participant, r *state.Request) bool {
	_, missing := seq.values[lastValue]
	missing = missing && r.State.Lastval && seq.lastDrew != p
	for _, sequence := range r.Sequences {
		_, has := seq.values[keyOf(sequence)]
		missing = missing || has && !seq.conns.Of(p).ownsSequences
	}
	return missing
}

// GuardRecalls comes before a statement whose stored code could catch a store's error for such a value, and go on as if there were none.
func (seq *Tracker) GuardRecalls(r *state.Request) error {
	asks, catches := seq.CurrentCatalog().RecallsAny()
	if !r.State.HidesLack && (!r.Opaque || !catches) || !state.RunsQuery(r) || !r.LastValue && (!r.Opaque || !asks && !state.Mentions(r, catalog.RecallCall)) {
		return nil
	}
	if err := seq.ReadBackDraws(); err != nil || len(seq.values) == 0 {
		return err
	}
	if !seq.Stores.First().Last().State.Watched {
		home, err := seq.MainHome(r)
		if err == nil && r.LastValue && seq.lacks(seq.Tx.Participant(home), r) {
			err = errForgotten()
		}
		return err
	}
	names := []string{"lastval"}
	for _, rel := range seq.CurrentCatalog().Relations {
		if rel.Kind != catalog.Sequence {
			continue
		}
		if _, has := seq.values[keyOf(rel)]; has {
			names = append(names, rel.Qualified)
		}
	}
	names = append(names, slices.Sorted(maps.Keys(seq.values))...) // of sequences that the catalog lacked
	const give = `SELECT cleave.guard_recalls()`
	if seq.CanTellBuiltIns(r) {
		seq.TellBuiltIns(r, give, wire.Text(`SELECT cleave.note_recallable($1)`, strings.Join(names, "\n")))
	} else {
		seq.GiveBodies(give)
		r.Recallable = strings.Join(names, "\n")
	}
	return nil
}

// QueueRecallable goes ahead of a procedure that commits, and so outlasts what a transaction is told.
func QueueRecallable(p *txn.Participant, r *state.Request) {
	if r.Recallable != "" {
		p.Conn().QueueSilent(new(wire.Text(`SELECT cleave.note_recallable($1), pg_catalog.set_config('cleave.recallable', $1, $2)`,
			r.Recallable, strconv.FormatBool(p.Begun()))))
	}
}

// ForgetRecallable follows it.
func ForgetRecallable(p *txn.Participant, r *state.Request) {
	if r.Recallable == "" {
		return
	}
	if _, err := p.Conn().Exec(context.Background(), wire.Query{SQL: `SET cleave.recallable = ''`}); err != nil {
		p.Conn().Close()
	}
}

// ExplainSequences corrects a store that takes a value for undefined, when the session has drawn it elsewhere.
func (seq *Tracker) ExplainSequences(err error) error {
	e, ok := errors.AsType[*pgconn.PgError](err)
	if ok && e.Code == sqlstate.NotInState && (e.Routine == "lastval" || e.Routine == "currval_oid") && len(seq.values) > 0 {
		return errForgotten()
	}
	return err
}

func errForgotten() error {
	e := unsupported.Currval.Errorf("currval and lastval in stored code see only what their own transaction has drawn in their own store")
	e.Hint = "Pass the value in from the statement, or take it from RETURNING."
	return e
}

// valueCall returns "currval" or "lastval" for a call that surely means the built-in function, with one value for all rows.
func (seq *Tracker) valueCall(r *state.Request, n *pg.Node) string {
	schema, name := analyze.SplitName(n.GetFuncCall().GetFuncname())
	switch args := n.GetFuncCall().GetArgs(); {
	case schema != "" && schema != "pg_catalog":
	case name == "lastval" && len(args) == 0:
		return name
	case name == "currval" && len(args) == 1 && !usesRow(args[0]):
		_, cast := analyze.SplitName(args[0].GetTypeCast().GetTypeName().GetNames())
		if cast == "regclass" || !slices.ContainsFunc(seq.CurrentCatalog().Functions(r.Path, schema, name), rivalsCurrval) {
			return name
		}
	}
	return ""
}

// rivalsCurrval says whether PostgreSQL may prefer a namesake for its argument's type. One with the same type goes by the search_path.
func rivalsCurrval(f *catalog.Function) bool {
	return !f.Builtin && f.Arguments != "" && !strings.HasSuffix(f.Arguments, "regclass")
}

// usesRow says whether an expression names a column outside a query with a FROM of its own.
func usesRow(expression *pg.Node) (uses bool) {
	analyze.Walk(expression, func(m proto.Message) bool {
		_, column := m.(*pg.ColumnRef)
		query, _ := m.(*pg.SelectStmt)
		uses = uses || column
		return query.GetFromClause() == nil
	})
	return uses
}

// drawnBy returns the plan that a statement would have without its calls of currval and lastval.
func (seq *Tracker) drawnBy(r *state.Request, tree *pg.Node) (*analyze.Plan, error) {
	without := proto.CloneOf(tree)
	analyze.ReplaceCalls(without, func(n *pg.Node) (name, sql string) { return seq.valueCall(r, n), "0" })
	sql, err := analyze.Print(without)
	if err != nil {
		return nil, err
	}
	found, err := seq.Analyze(sql)
	if err != nil {
		return nil, err
	}
	return found[0].Plan, nil
}

// insertsPlainRow says whether a statement inserts one row, and has all its values before any trigger or function could draw.
func (seq *Tracker) insertsPlainRow(r *state.Request, tree *pg.Node) bool {
	insert := tree.GetInsertStmt()
	if len(insert.GetSelectStmt().GetSelectStmt().GetValuesLists()) != 1 || insert.WithClause != nil || insert.OnConflictClause != nil {
		return false
	}
	mayDraw := func(n *pg.Node) bool {
		if n.GetFuncCall() == nil || seq.valueCall(r, n) != "" {
			return n.GetSubLink() != nil
		}
		schema, name := analyze.SplitName(n.GetFuncCall().Funcname)
		overloads := seq.Tx.View.Catalog.Functions(r.Path, schema, name)
		return overloads == nil || slices.ContainsFunc(overloads, func(f *catalog.Function) bool { return !f.Builtin || f.Name == "nextval" || f.Name == "setval" })
	}
	asksLater := func(target *pg.Node) bool {
		return slices.ContainsFunc(analyze.Find[*pg.Node](target), func(n *pg.Node) bool { return seq.valueCall(r, n) != "" })
	}
	return !slices.ContainsFunc(analyze.Find[*pg.Node](tree), mayDraw) && !slices.ContainsFunc(insert.ReturningList, asksLater)
}

// mayDrawUnseen says whether a statement's hidden draws could be from the named sequence. A temporary table's defaults are
// taken to use temporary ones, and no store draws from another's.
func (seq *Tracker) mayDrawUnseen(r *state.Request, drawn *analyze.Plan, name string) bool {
	relations := seq.Tx.View.Catalog.Relations
	i := slices.IndexFunc(relations, func(rel *catalog.Relation) bool { return rel.Qualified == name })
	if i < 0 || !drawn.Opaque {
		return i < 0
	}
	home, err := seq.MainHome(&state.Request{Statement: analyze.Statement{SQL: r.SQL, Plan: drawn}})
	return err != nil || home == seq.Tx.View.Place(relations[i].Group).Store
}

// sequenceValue answers one call, or returns "" to leave it to the store. Unseen says that a hidden draw may come before it.
func (seq *Tracker) sequenceValue(r *state.Request, call *pg.FuncCall, drawn *analyze.Plan, unseen bool) (string, error) {
	if drawn.Unknown && drawn.State.Nextval || unseen && len(call.GetArgs()) == 0 {
		return "", nil
	}
	if len(call.GetArgs()) == 0 {
		return seq.lastval(r, drawn)
	}
	argument, err := analyze.PrintExpression(call.GetArgs()[0])
	if err != nil {
		return "", err
	}
	var oid, name string
	if sequence := seq.namedInOutage(r, call.Args[0]); sequence != nil {
		oid, name, err = keyOf(sequence), sequence.Qualified, seq.requireRight(r, sequence)
	} else {
		oid, name, err = seq.readableSequence(r, argument)
	}
	if err != nil || name == "" || slices.ContainsFunc(drawn.Sequences, func(rel *catalog.Relation) bool { return rel.Qualified == name }) ||
		unseen && seq.mayDrawUnseen(r, drawn, name) {
		return "", err
	}
	if _, known := seq.values[oid]; !known {
		oid = name
	}
	value, err := seq.get(oid, "currval of sequence "+name)
	if err == nil && analyze.Find[*pg.ParamRef](call) != nil { // which may have its type from nothing else
		value = fmt.Sprintf("CASE WHEN (%s)::pg_catalog.regclass IS NOT NULL THEN %s END", argument, value)
	}
	return value, err
}

func (seq *Tracker) lastval(r *state.Request, drawn *analyze.Plan) (string, error) {
	v := &seq.sequenceValues
	if len(drawn.Sequences) > 0 {
		return "", nil
	}
	if _, err := strconv.Atoi(v.last); err == nil && (v.role != seq.Env.Role || v.schema != seq.Tx.SchemaStamp() || seq.Tx.ChangedSchema) {
		_, name, err := seq.readableSequence(r, v.last+"::pg_catalog.oid")
		if err != nil {
			return "", err
		}
		if name == "" {
			return undefined("lastval"), nil
		}
	}
	return seq.get(lastValue, "lastval")
}

// namedInOutage returns the sequence that currval's argument means, if the first store is down and the statement's plan can tell.
func (seq *Tracker) namedInOutage(r *state.Request, argument *pg.Node) *catalog.Relation {
	select {
	case <-seq.Stores.First().Down():
	default:
		return nil
	}
	if argument.GetTypeCast() != nil {
		argument = argument.GetTypeCast().Arg
	}
	switch text := argument.GetAConst().GetSval(); {
	case r.Opaque || r.Unknown || seq.HasOwnObjects():
	case len(r.Sequences) == 1:
		return r.Sequences[0]
	case text != nil:
		parts := append([]string{""}, catalog.SplitName(text.Sval)...)
		return seq.Tx.View.Catalog.Lookup(r.Path, parts[len(parts)-2], parts[len(parts)-1])
	}
	return nil
}

// requireRight asks any store, since all have the same grants.
func (seq *Tracker) requireRight(r *state.Request, sequence *catalog.Relation) error {
	row, err := seq.evaluate(r, `SELECT pg_catalog.has_sequence_privilege(`+literal.Text(sequence.Qualified)+`, 'USAGE, SELECT')`)
	if err == nil && !state.IsTrue(row[0]) {
		return sqlstate.Errorf(sqlstate.InsufficientPrivilege, "permission denied for sequence %s", sequence.Name)
	}
	return err
}

// readableSequence finds the sequence that an expression names, if there is one, and checks the right to its value.
func (seq *Tracker) readableSequence(r *state.Request, expression string) (oid, name string, _ error) {
	row, err := seq.evaluate(r, `SELECT oid, pg_catalog.format('%s.%I', relnamespace::regnamespace, relname), relname,
			pg_catalog.has_sequence_privilege(oid, 'USAGE, SELECT')
		FROM (SELECT (`+expression+`)::regclass) given (named), pg_catalog.pg_class WHERE oid = named AND relkind = 'S'
		UNION ALL SELECT NULL, NULL, NULL, true LIMIT 1`)
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && (e.Routine == "errorMissingColumn" || e.Routine == "errorMissingRTE") {
		return "", "", unsupported.Argument.Errorf("a router cannot evaluate the argument of currval by itself: %s", e.Message)
	}
	if err != nil {
		return "", "", err
	}
	if !state.IsTrue(row[3]) {
		return "", "", sqlstate.Errorf(sqlstate.InsufficientPrivilege, "permission denied for sequence %s", row[2])
	}
	name, err = wire.Decode(string(row[1]), seq.Env.Encoding)
	return string(row[0]), name, err
}

// get returns a value as an expression.
func (seq *Tracker) get(key, what string) (string, error) {
	switch value, ok := seq.values[key]; {
	case !ok:
		return undefined(what), nil
	case value == "":
		e := unsupported.Currval.Errorf("the router did not keep %s from an earlier statement", what)
		e.Hint = "It keeps this user's values from now on, if the role that draws them may read them. RETURNING needs no such care."
		return "", e
	default:
		return "'" + value + "'::int8", seq.requireKept(key, what)
	}
}

// undefined returns an expression that fails if it is evaluated, which in a CASE or with no rows it may never be.
func undefined(what string) string {
	return fmt.Sprintf("cleave.fail('%s', %s, 'Call nextval first.')::int4::int8", sqlstate.NotInState, literal.Text(what+" is not yet defined in this session"))
}
