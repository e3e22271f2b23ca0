package router

import (
	"errors"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// No seal or guard sees a sequence, a large object, LOCK or COPY TO. So where a statement may use what it does not name, its
// store counts those uses before and after it, in the same pipeline, and refuses any of what is another store's.

func (s *sessionState) countUses(locks bool) wire.Query {
	return wire.Text(`SELECT cleave.count_uses($1, $2)`, s.token, strconv.FormatBool(locks))
}

func (s *sessionState) confirmUses() wire.Query {
	return wire.Text(`SELECT cleave.confirm_uses($1)`, s.token)
}

// hidesUses is also true of a later fetch from such a statement's cursor. A temporary view can hide a function that reads a
// table through its flip.
func (x *executor) hidesUses(p *txn.Participant, r *request) bool {
	if r.Kind >= analyze.Select && r.Kind <= analyze.Merge && x.usesTemporary(r.Plan) && x.tx.View.AnyMoving() && x.tx.Frozen == nil {
		return true
	}
	return len(x.tx.View.Seeded) > 1 && !r.NoTransaction && (r.Opaque || r.HiddenDDL || r.Kind == analyze.Fetch && x.notes(p).ranOpaque)
}

// passes says whether a statement may hand a function the text of some command.
func passes(r *request, quotes func(string) bool) bool {
	return r.State.FreeSQL && (quotes(r.SQL) || slices.ContainsFunc(r.query.Params, func(param []byte) bool { return quotes(string(param)) }))
}

// queueBeforeUses goes ahead of a statement.
func (x *executor) queueBeforeUses(p *txn.Participant, r *request) {
	if r.Notifies || passes(r, analyze.QuotesNotify) {
		p.MustDecide, x.notes(p).notifies = true, true // or its commit would leave no receipt, and might be repeated
	}
	if x.hidesFromTeams(r) && (!r.Commits || !r.alone) {
		p.Conn().QueueSilent(new(wire.Text(`SELECT cleave.note_teams($1)`, x.token)))
	}
	switch {
	case x.hidesUses(p, r) && r.Commits && r.alone: // the counts must outlast a commit, so they start from nothing
		if !x.notes(p).ranOpaque { // runSelfCommitting sends this in a pipeline of its own, and nothing may precede the statement in the next
			p.Conn().QueueSilent(&wire.Query{SQL: `SELECT pg_catalog.pg_stat_force_next_flush()`})
		}
		x.notes(p).ranOpaque = true
	case x.hidesUses(p, r):
		count := x.countUses(r.HiddenLock || passes(r, analyze.QuotesLock))
		p.Conn().QueueSilent(&count)
		x.notes(p).ranOpaque = true
	}
	if r.Kind == analyze.CopyOut && r.Inner == 0 && len(r.Reads) > 0 && r.Reads[0].Group != 0 {
		tree, _ := r.Tree() // it has been parsed before
		name := tree.GetCopyStmt().GetRelation()
		// This passes the seal, and takes the lock that keeps a copy from being emptied.
		p.Conn().QueueSilent(&wire.Query{SQL: `SELECT FROM ONLY ` + quotedName(name) + ` LIMIT 0`, Once: true})
	}
}

func quotedName(rel *pg.RangeVar) string {
	return pgx.Identifier(slices.DeleteFunc([]string{rel.Schemaname, rel.Relname}, func(part string) bool { return part == "" })).Sanitize()
}

// queueAfterUses follows it.
func (x *executor) queueAfterUses(p *txn.Participant, r *request) {
	if queueGuardWaitAfter(p, r); r.Kind == analyze.CopyIn || !x.hidesUses(p, r) {
		return
	}
	if !p.Begun() && len(r.Writes) > 0 { // it commits in this pipeline
		p.Conn().QueueSilent(&fireDeferred)
	}
	if r.State.Resets || r.State.FreeSQL {
		p.HideToken()
	}
	confirm := x.confirmUses()
	p.Conn().QueueSilent(&confirm)
}

// confirmCopy is queueAfterUses for COPY FROM, which ends its pipeline.
func (x *executor) confirmCopy(r *request) (err error) {
	if r.Kind == analyze.CopyIn && x.hidesUses(r.ranAt, r) {
		_, err = x.tx.Exec(r.ranAt, x.confirmUses())
	}
	return err
}

var quotedInMessage = regexp.MustCompile(`"(.*)"`)

// explainPlaceholder replaces the errors that a store gives for lack of what another has.
func (s *sessionState) explainPlaceholder(at *store.Store, r *request, err error) error {
	e, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || len(s.tx.View.Seeded) < 2 {
		return err
	}
	var refusal *pgconn.PgError
	switch name := quotedInMessage.FindStringSubmatch(e.Message); {
	case e.Code == sqlstate.StaleEpoch && r.Kind == analyze.DDL && !s.tracker.ChangedSince(s.tx.View):
		refusal = sqlstate.Errorf(sqlstate.Unsupported, "the statement evaluates a function that uses another store: %s", e.Message)
		refusal.Hint = "Change the schema first, and fill in or check the rows with a statement that names both tables."
	case e.Code == sqlstate.SequenceExhausted && name != nil && !s.ownsSequence(at, name[1]):
		refusal = sqlstate.Errorf(sqlstate.Unsupported, "store %s cannot draw from sequence %q, which is another store's", at.Name, name[1])
		refusal.Hint = "Name it in a constant. To number a table's rows from it, add the column, set its default, and fill it with UPDATE."
	case e.Code == sqlstate.UndefinedObject && at.Index != 0 && (e.File == "inv_api.c" || e.File == "pg_largeobject.c" || e.File == "be-fsstubs.c"):
		refusal = sqlstate.Errorf(sqlstate.Unsupported, "store %s cannot use large objects, which are all in the first store", at.Name)
	case strings.HasPrefix(e.Code, "23") && (r.HiddenDDL || r.Opaque) && e.Where != "" && s.followsTable(at, e):
		refusal = sqlstate.Errorf(sqlstate.Unsupported, "a function's DDL has failed on the copy of %s in store %s: %s", e.TableName, at.Name, e.Message)
		refusal.Hint = "Send it as a statement of its own."
	default:
		return err
	}
	refusal.Where = e.Where
	return refusal
}

// followsTable says whether a store has a copy, which may be behind, of the table that an error is about.
func (s *sessionState) followsTable(at *store.Store, e *pgconn.PgError) bool {
	rel := s.tx.View.Catalog.Lookup(nil, e.SchemaName, e.TableName)
	return rel != nil && s.tx.View.Place(rel.Group).Peer == at.Name
}

// ownsSequence goes by the name in an error, which has no schema.
func (s *sessionState) ownsSequence(at *store.Store, name string) bool {
	known := false
	for _, rel := range s.tx.View.Catalog.Relations {
		if rel.Kind == catalog.Sequence && rel.Name == name {
			if s.tx.View.Place(rel.Group).Store == at {
				return true
			}
			known = true
		}
	}
	return !known && at.Index == 0
}

// nameSequences writes in the names of sequences that a statement takes as parameters, so that it can go to their store.
func (seq *sequences) nameSequences(r *request) error {
	if !r.Opaque || len(r.query.Params) == 0 || len(seq.tx.View.Seeded) < 2 || !strings.Contains(strings.ToLower(r.Shape), "val") || !paramsFit(r) {
		return nil
	}
	return seq.rewriteTree(r, func(tree *pg.Node) (bool, error) {
		q, changed := r.query.Extensible(0), false
		for _, call := range analyze.Find[*pg.FuncCall](tree) {
			if _, name := analyze.SplitName(call.Funcname); (name == "nextval" || name == "setval") && len(call.Args) > 0 {
				changed = writeInNames(call.Args[0], &q) || changed
			}
		}
		for i, oid := range q.ParamOIDs {
			inUse := func(p *pg.ParamRef) bool { return int(p.Number) == i+1 }
			if changed && oid == 0 && !slices.ContainsFunc(analyze.Find[*pg.ParamRef](tree), inUse) {
				q.ParamOIDs[i] = pgtype.TextOID
			}
		}
		if changed {
			r.query = q
		}
		return changed, nil
	})
}

func writeInNames(argument *pg.Node, q *wire.Query) (changed bool) {
	for _, n := range analyze.Find[*pg.Node](argument) {
		i := int(n.GetParamRef().GetNumber()) - 1
		if i < 0 || q.ParamFormats[i] != pgtype.TextFormatCode || strings.Trim(string(q.Params[i]), "0123456789") == "" {
			continue
		}
		n.Node, changed = pg.MakeAConstStrNode(string(q.Params[i]), 0).Node, true
	}
	return changed
}
