package front

import (
	"bytes"
	"cmp"
	"context"
	"regexp"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"cleave/internal/base/shortcut"
	"cleave/internal/cross/oidmap"
	"cleave/internal/cross/routine"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/reply"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// caller is a session as a routine.Session, within one of its statements.
type caller struct {
	s     *session
	outer *state.Request
}

// send runs a call now.
func (c caller) send(q wire.Query) (routine.Answer, error) {
	a, _, err := c.sendCounting(q, false)
	return a, err
}

// sendCounting returns too how often a counted call has called cleave.note_row. Those of its triggers are not its own.
func (c caller) sendCounting(q wire.Query, counted bool) (a routine.Answer, stored int, _ error) {
	s := c.s
	defer func(outer int) { s.StoredRows = outer }(s.StoredRows)
	s.StoredRows = 0
	found, err := s.Analyze(q.SQL)
	if err == nil && found[0].Kind == analyze.Savepoint {
		err = s.Deferral.BeginCalls(true)
	} else if err == nil {
		err = s.Tx.RenewRowTypes(nil)
	}
	if err != nil {
		return a, 0, err
	}
	q.Once = q.Once || found[0].Time.Words || found[0].State.Folds || s.HasOwnSchema()
	r := &state.Request{Statement: found[0], Sent: c.outer.Sent, Query: q, Portal: wire.Portal{Describe: true}, Next: 'S', OnlyDeferred: c.Waits(), Counted: counted}
	a, err = c.captured(func() (string, error) { return s.dispatch(r) })
	return a, s.StoredRows, err
}

// captured returns the answer to a statement, of which the client is sent only the notices.
func (c caller) captured(statement func() (string, error)) (a routine.Answer, _ error) {
	s := c.s
	var sent capture
	own := s.Out
	s.Out = reply.Output{To: &sent, HasHoles: own.HasHoles}
	tag, err := statement()
	err = cmp.Or(err, s.Out.Send())
	own.MayHaveHoles = own.MayHaveHoles || s.Out.MayHaveHoles
	s.Out = own
	s.Deferral.EndCall()
	for messages := (wire.Fields{Rest: sent.Bytes()}); len(messages.Rest) > 0; {
		switch kind, body := messages.Message(); kind {
		case 'T':
			a.Columns = wire.Columns(body.Rest)
		case 'D':
			a.Rows = append(a.Rows, body.Values(nil))
		case 'N':
			s.Out.Message(kind, body.Rest)
		}
	}
	if sent.full {
		err = sqlstate.Errorf(sqlstate.TooLarge, "a function that uses several stores has read more than %d MiB", routine.MaxBytes>>20)
	}
	a.Count = pgconn.NewCommandTag(tag).RowsAffected()
	return a, err
}

// capture takes a call's output, up to a limit.
type capture struct {
	bytes.Buffer
	full bool
}

func (c *capture) Write(messages []byte) (int, error) {
	if c.full = c.full || c.Len() > routine.MaxBytes; c.full {
		return len(messages), nil
	}
	return c.Buffer.Write(messages)
}

func (c caller) Evaluate(heard *routine.Heard, queries ...wire.Query) (succeeded int, _ error) {
	s := c.s
	p := s.Tx.Participant(s.NearestStore())
	err := s.Tx.Interruption()
	if err == nil {
		err = s.Tx.RenewRowTypes(p.Store)
	}
	if err == nil {
		err = s.Tx.BeforeSnapshot(p)
	}
	if err != nil {
		return 0, err
	}
	results := make([]wire.Result, len(queries))
	_, err = s.Tx.ExecAnd(p, nil, heard, func() {
		heard.Begin()
		for i := range queries {
			p.Conn().QueueInto(&queries[i], &results[i])
		}
	})
	for succeeded < len(results) && results[succeeded].Completed() {
		succeeded++
	}
	return succeeded, err
}

func (c caller) Analyzer() *analyze.Cache { return c.s.Tracker.Latest().Analyzer }

func (c caller) InReachOfHandler() bool { return len(c.s.Tx.Savepoints()) > 0 }

func (c caller) Describe(sql string) ([]pgproto3.FieldDescription, error) {
	found, err := c.s.Analyze(sql)
	if err != nil {
		return nil, err
	}
	d, err := c.s.askDescription(&statement{Statement: found[0], text: sql})
	if err != nil {
		return nil, err
	}
	return d.Fields(), nil
}

func (c caller) Tell(n *pgconn.Notice) error {
	if err := cmp.Or(c.Land(), c.s.Sequences.KeepDraws()); err != nil { // it may show an id
		return err
	}
	c.s.Out.Notice(n)
	return nil
}

// Catch gives a handler only what one PostgreSQL would have raised too, and nothing that may have cost the transaction a store.
func (c caller) Catch(err error) *pgconn.PgError {
	s := c.s
	e := s.Tx.Explain(err)
	if s.IsOwnError(err) || s.Tx.Interruption() != nil || slices.ContainsFunc(s.Tx.Participants(), (*txn.Participant).Lost) || !c.isApplications(e) {
		return nil
	}
	s.Tx.Revealed(nil)
	return e
}

var raisingFunction = regexp.MustCompile(`^PL/pgSQL function (?:\w+\.)?(\w+)\(`)

func (c caller) isApplications(e *pgconn.PgError) bool {
	if e.Routine == "" { // the router's, which stands in for PostgreSQL with these
		return slices.Contains([]string{"21", "22", "23", "25", "42", "55", "P0"}, e.Code[:2])
	}
	if m := raisingFunction.FindStringSubmatch(e.Where); m != nil && e.Routine == "exec_stmt_raise" && e.Code[:2] != "57" {
		named := c.Analyzer().Catalog().FunctionsNamed(m[1])
		if named != nil && !slices.ContainsFunc(named, func(f *catalog.Function) bool { return f.Schema == "pg_catalog" }) {
			return true
		}
	}
	return !slices.Contains([]string{"08", "0A", "40", "53", "57", "58", "XX"}, e.Code[:2])
}

type typeKey struct {
	oid      uint32
	modifier int32
}

func (c caller) TypeName(oid uint32, modifier int32) (name string, err error) {
	s := c.s
	known := &s.Tx.View.Analyzer.Copies
	if name, ok := known.Load(typeKey{oid, modifier}); ok {
		return name.(string), nil //nolint:forcetypeassert // the key has nothing else
	}
	at, own := s.NearestStore(), oid // which the transaction needs anyway
	if oid >= oidmap.FirstUser && at.Index != 0 {
		ctx, cancel := context.WithTimeout(s.Tx.Context(), store.HoldLimit)
		defer cancel()
		var m *oidmap.Map
		if m, err = s.OIDs.Get(ctx, at, s.Tx.SchemaStamp()); err == nil {
			own = m.ToStore(oid)
		}
	}
	if err == nil {
		err = s.askAside(at, &name, `SELECT pg_catalog.format_type(oid, $2) FROM pg_catalog.pg_type WHERE oid = $1`, own, modifier)
	}
	if err != nil {
		return "", cmp.Or[error](s.Tx.Interruption(), sqlstate.Errorf(sqlstate.Retry, "store %s could not name a type: %v", at.Name, err))
	}
	known.Store(typeKey{oid, modifier}, name)
	return name, nil
}

func (c caller) Standing() (role string, path []string) { return c.s.Env.Role, c.s.Env.Path }

func (c caller) Takes(which shortcut.Set) bool { return !c.s.Off.Has(which) }
