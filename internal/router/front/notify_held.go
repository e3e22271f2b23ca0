package front

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// A store that has sent a notification cannot prepare, so all of a transaction's must go through one. If a trigger may yet choose
// that store, the router holds the client's own until it has, or until the commit.

// PostgreSQL refuses a longer channel or payload. A quarter of that fits in any encoding.
const (
	longestChannel = 63
	longestPayload = 7999 / 4
)

func mayNotify(p *analyze.Plan) bool {
	return p.Notifies || p.Opaque || p.Unknown || p.Temp || p.HiddenDDL || p.Kind == analyze.DDL || p.State.Cascades != nil
}

// placeNotifications holds a statement's notification, or sends those that must come before its own.
func (s *session) placeNotifications(r *state.Request) (err error) {
	if r.Kind == analyze.DDL && s.notifiesForRows(r) {
		for _, at := range s.Tx.View.Seeded {
			if err := s.Hub.Foretell(s.Tx.Context(), at); err != nil {
				return err
			}
		}
	}
	early := r.Kind == analyze.Notify && s.Tx.KeepsSnapshot() && s.Tx.Frozen == nil // running it would take the snapshots
	if r.Notifies && !r.Alone && !r.Portal.BindOnly && (early || len(s.Tx.View.Seeded) > 1 && s.Tx.View.Catalog.Notifies) && !s.hasNotified() {
		if err := s.holdNotification(r); err != nil || r.Notification != "" {
			return err
		}
	}
	if s.heldNotifications() == nil {
		return nil
	}
	at := s.NearestStore()
	if r.Notifies {
		if at, err = s.MainHome(r); err != nil {
			return err
		}
	}
	return s.sendHeld(at)
}

// notifiesForRows says whether DDL has a call that may notify, such as in a new column's default, which each store makes for its own rows.
func (s *session) notifiesForRows(r *state.Request) bool {
	tree, _ := r.Tree() // it has been parsed before
	return len(s.Tx.View.Seeded) > 1 && (tree.GetAlterTableStmt() != nil || tree.GetAlterDomainStmt() != nil) &&
		slices.ContainsFunc(analyze.Find[*pg.FuncCall](tree), func(call *pg.FuncCall) bool {
			schema, name := analyze.SplitName(call.Funcname)
			overloads := s.CurrentCatalog().Functions(r.Path, schema, name)
			return overloads == nil || slices.ContainsFunc(overloads, func(f *catalog.Function) bool { return state.MayNotify(s.Planner(), f, r.Path) })
		})
}

func (s *session) hasNotified() bool {
	for _, p := range s.Tx.Participants() {
		if *s.Tx.Notifies.Of(p) {
			return true
		}
	}
	return false
}

// holdNotification sets the request's Notification if it is a NOTIFY, or a bare call of pg_notify, that is sure to succeed.
func (s *session) holdNotification(r *state.Request) error {
	return s.RewriteTree(r, func(tree *pg.Node) (bool, error) {
		if n := tree.GetNotifyStmt(); n != nil {
			r.Notification = notifySQL(n.Conditionname, n.Payload)
		}
		call := bareNotify(r, tree)
		if call == nil {
			return false, nil
		}
		var args [2]any
		for i, arg := range call.GetFuncCall().Args {
			text, err := analyze.PrintExpression(arg)
			if err != nil {
				return false, err
			}
			args[i] = "pg_catalog.encode(pg_catalog.convert_to(" + text + ", 'UTF8'), 'hex')"
		}
		row, err := s.executor.Evaluate(r, fmt.Sprintf("SELECT %s, %s", args[:]...))
		if err != nil {
			return false, err
		}
		channel, _ := hex.DecodeString(string(row[0]))
		payload, _ := hex.DecodeString(string(row[1]))
		r.Notification = notifySQL(string(channel), string(payload))
		return r.Notification != "" && analyze.ReplaceCalls(tree, func(n *pg.Node) (name, sql string) {
			if n != call {
				return "", ""
			}
			return "pg_notify", fmt.Sprintf("CASE WHEN true OR pg_catalog.texteq(%s, %s) THEN ''::pg_catalog.void END", args[:]...) // its parameters keep their types
		}), nil
	})
}

// bareNotify returns the call that is all of a query, if the router can evaluate its arguments.
func bareNotify(r *state.Request, tree *pg.Node) *pg.Node {
	q := tree.GetSelectStmt()
	if len(q.GetTargetList()) != 1 || r.Stored != nil || r.Reads != nil || !r.Only(analyze.Notifies|analyze.TimeParses) {
		return nil
	}
	call := q.TargetList[0].GetResTarget().GetVal()
	_, name := analyze.SplitName(call.GetFuncCall().GetFuncname())
	bare := &pg.SelectStmt{TargetList: q.TargetList, Op: q.Op, LimitOption: q.LimitOption}
	if name != "pg_notify" || len(call.GetFuncCall().Args) != 2 || !proto.Equal(q, bare) || len(analyze.Find[*pg.FuncCall](call)) > 1 {
		return nil
	}
	f := call.GetFuncCall()
	if !proto.Equal(f, &pg.FuncCall{Funcname: f.Funcname, Args: f.Args, Funcformat: f.Funcformat, Location: f.Location}) {
		return nil
	}
	return call
}

func notifySQL(channel, payload string) string {
	if channel == "" || len(channel) > longestChannel || len(payload) > longestPayload {
		return ""
	}
	return "NOTIFY " + pgx.Identifier{channel}.Sanitize() + ", E" + literal.Text(strings.ReplaceAll(payload, `\`, `\\`))
}

// heldNotifications returns those that no store has. A rollback to a savepoint can take back their sending.
func (s *session) heldNotifications() (held []wire.Query) {
	for _, l := range s.Tx.Log {
		if l.Notified {
			held = nil
		} else if l.Notification != "" {
			held = append(held, wire.Query{SQL: l.Notification, Once: true})
		}
	}
	return held
}

func (s *session) sendHeld(at *store.Store) error {
	p := s.Tx.Participant(at)
	p.Writer, p.MustDecide, *s.Tx.Notifies.Of(p) = true, true, true
	if _, err := s.Tx.Exec(p, s.heldNotifications()...); err != nil {
		return err
	}
	s.Tx.Log, s.Tx.SentHeld = append(s.Tx.Log, state.Logged{Notified: true}), true
	return nil
}

// sendHeldToCommit comes before the commit.
func (s *session) sendHeldToCommit() error {
	switch {
	case s.heldNotifications() == nil:
		return nil
	case s.hasNotified() && !s.Tx.SentHeld:
		return sqlstate.Errorf(sqlstate.Retry, "a migration has made a statement of the transaction notify ahead of an earlier NOTIFY")
	}
	return s.sendHeld(s.NearestStore())
}
