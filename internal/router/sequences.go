package router

import (
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// What currval and lastval return belongs to a session, but PostgreSQL keeps it with the connection. So a part forgets
// it before it first uses a sequence, and the router reads it back and puts it into the statements that ask.
//
// Reading it back costs a statement. It is done at once after a lone statement without RETURNING, which is how such
// clients work, and always for a user who has been seen to ask. Otherwise it waits until it is asked for in the same
// transaction. A value that was missed gives an error, never an older one or another session's.

// lastValue is the key of lastval among the sequences' names.
const lastValue = ""

// sequenceValues holds a session's values by the sequence's qualified name. A value that was missed is empty.
type sequenceValues map[string]string

// draw is a statement that may have drawn from sequences, whose values are not yet read back.
type draw struct {
	at   *part // nil if the statement was deferred
	plan *analyze.Plan
}

func draws(plan *analyze.Plan) bool { return len(plan.Sequences) > 0 || plan.Opaque }

// queueSequenceReset goes ahead of a statement.
func (s *session) queueSequenceReset(p *part, r *request) {
	// A lastval that has been read back must not be read again, after another store has drawn a later one.
	if (draws(r.Plan) || r.LastValue) && (!p.ownsSequences || p.readBack && !r.LastValue) && !r.NoTransaction {
		p.ownsSequences, p.readBack = true, false
		p.conn.QueueSilent(&wire.Query{SQL: "DISCARD SEQUENCES"})
	}
	s.noteDraw(p, r.Plan)
}

func (s *session) noteDraw(p *part, plan *analyze.Plan) {
	if d := (draw{p, plan}); draws(plan) {
		s.tx.draws = append(slices.DeleteFunc(s.tx.draws, func(other draw) bool { return other == d }), d)
	}
}

func (s *session) asksForSequences() bool {
	_, asks := s.sequenceUsers.Load(s.login.User)
	return asks
}

// readsBackAtOnce says whether a statement's flight should end with drawnQuery.
func (s *session) readsBackAtOnce(r *request) bool {
	return draws(r.Plan) && r.Kind != analyze.CopyIn && !r.NoTransaction &&
		(r.alone && !strings.Contains(strings.ToLower(r.Shape), "returning") || s.asksForSequences())
}

func drawnQuery(plan *analyze.Plan) wire.Query {
	var names []string
	for _, sequence := range plan.Sequences {
		names = append(names, sequence.Qualified)
	}
	return wire.Text(`SELECT * FROM cleave.drawn($1, $2)`, strings.Join(names, "\n"), strconv.FormatBool(plan.Opaque))
}

// keepDrawn takes the result of the latest draw's drawnQuery.
func (s *session) keepDrawn(p *part, r wire.Result) {
	s.tx.draws = s.tx.draws[:len(s.tx.draws)-1]
	s.missDraws()
	s.storeDrawn(p, r)
}

func (s *session) storeDrawn(p *part, r wire.Result) {
	p.readBack = true
	for _, row := range r.Rows {
		s.setSequence(string(row[0]), string(row[1]))
	}
}

func (s *session) setSequence(name, value string) {
	if s.sequences == nil {
		s.sequences = sequenceValues{}
	}
	s.sequences[name] = value
}

// missDraws gives up on the values that have not been read back.
func (s *session) missDraws() {
	for _, d := range s.tx.draws {
		s.miss(d.plan)
	}
	s.tx.draws = s.tx.draws[:0]
}

func (s *session) miss(plan *analyze.Plan) {
	for name := range s.sequences {
		if plan.Opaque {
			s.sequences[name] = ""
		}
	}
	s.setSequence(lastValue, "")
	for _, sequence := range plan.Sequences {
		s.setSequence(sequence.Qualified, "")
	}
}

func (s *session) readBackDraws() error {
	for ; len(s.tx.draws) > 0; s.tx.draws = s.tx.draws[1:] {
		d := s.tx.draws[0]
		if d.at == nil || !d.at.ownsSequences {
			s.miss(d.plan)
			continue
		}
		results, err := s.exec(d.at, drawnQuery(d.plan))
		if err != nil {
			return err
		}
		s.storeDrawn(d.at, results[0])
	}
	return nil
}

// supplySequences puts the session's values in place of a statement's calls of currval and lastval. A call that may
// follow a draw in the same statement is left for the store to answer, as is any inside a function.
func (s *session) supplySequences(r *request) error {
	s.sequenceUsers.Store(s.login.User, true)
	if err := s.readBackDraws(); err != nil {
		return err
	}
	return s.rewriteTree(r, func(tree *pg.Node) (bool, error) {
		drawn, err := s.drawnBy(tree)
		if err != nil {
			return false, err
		}
		changed := analyze.ReplaceCalls(tree, func(n *pg.Node) (name, sql string) {
			if name = valueCall(n); name != "" && err == nil {
				sql, err = s.sequenceValue(r, n.GetFuncCall(), drawn)
			}
			if sql == "" {
				return "", ""
			}
			return name, "'" + sql + "'::int8"
		})
		return changed, err
	})
}

func valueCall(n *pg.Node) string {
	call := n.GetFuncCall()
	if _, name := analyze.SplitName(call.GetFuncname()); name == "currval" && len(call.GetArgs()) == 1 || name == "lastval" {
		return name
	}
	return ""
}

// drawnBy returns the plan that a statement would have without its calls of currval and lastval.
func (s *session) drawnBy(tree *pg.Node) (*analyze.Plan, error) {
	without := proto.CloneOf(tree)
	analyze.ReplaceCalls(without, func(n *pg.Node) (name, sql string) { return valueCall(n), "0" })
	sql, err := analyze.Print(without)
	if err != nil {
		return nil, err
	}
	found, err := s.analyze(sql)
	if err != nil {
		return nil, err
	}
	return found[0].Plan, nil
}

// sequenceValue answers one call, or returns "" to leave it to the store.
func (s *session) sequenceValue(r *request, call *pg.FuncCall, drawn *analyze.Plan) (string, error) {
	name, what := lastValue, "lastval"
	if len(call.GetArgs()) > 0 {
		argument, err := analyze.PrintExpression(call.GetArgs()[0])
		if err != nil {
			return "", err
		}
		row, err := s.evaluate(r, `SELECT (SELECT pg_catalog.format('%s.%I', relnamespace::regnamespace, relname) FROM pg_catalog.pg_class
			WHERE oid = (`+argument+`)::regclass AND relpersistence <> 't')`)
		if err != nil || row[0] == nil {
			return "", err
		}
		name = string(row[0])
		what = "currval of sequence " + name
	}
	if slices.ContainsFunc(drawn.Sequences, func(rel *catalog.Relation) bool { return name == lastValue || rel.Qualified == name }) {
		return "", nil
	}
	switch value, ok := s.sequences[name]; {
	case !ok:
		return "", sqlstate.Errorf(sqlstate.NotInState, "%s is not yet defined in this session", what)
	case value == "":
		e := sqlstate.Errorf(sqlstate.Unsupported, "the router did not keep %s from an earlier transaction", what)
		e.Hint = "It keeps this user's values from now on. RETURNING needs no such care."
		return "", e
	default:
		return value, nil
	}
}
