package wire

import (
	"bytes"
	"cmp"
	"errors"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"cleave/internal/pg/sqlstate"
)

// reception matches replies with the steps of one pipeline.
type reception struct {
	*Conn
	sink       Sink
	feeder     Feeder // once a COPY FROM has begun
	todo       []step
	current    Result
	refusal    *pgconn.PgError
	doom       *pgconn.PgError // for which the server is about to end the connection
	nested     []uint32        // from the Translator
	awaitsCopy bool            // no Sync has been sent
	muted      bool            // a step has broken its promise, so the answers end there as after an error
}

func (r *reception) take(kind byte, body []byte) error {
	s := &r.todo[0]
	switch kind {
	case '1':
		s.parsing = false
	case '2':
		if s.reusing = false; s.kind == bound && s.promise == nil {
			return r.complete('s', nil)
		}
	case '3', 'A':
	case 'S':
		r.noteParameter(body)
	case 'N':
		r.notice(s, convertError(decodeError(body), r.Encoding, toUTF8))
	case 'C', 'I', 's':
		return r.complete(kind, body)
	case 'E':
		return r.fail(convertError(decodeError(body), r.Encoding, toUTF8))
	case 'Z':
		if s.kind != syncStep || len(body) != 1 {
			return ErrMalformed
		}
		r.TxStatus, r.todo, r.Encoding = body[0], r.todo[1:], r.reported
	case 'G':
		if s.fed {
			return nil
		}
		if r.feeder, _ = r.sink.(Feeder); r.feeder == nil || !r.awaitsCopy {
			return errors.New("COPY FROM began unexpectedly")
		}
		r.awaitsCopy = false
		conn := r.net
		r.feeder.Feed(body, func(b []byte) error {
			_, err := conn.Write(b)
			return err
		})
	default:
		if err := r.translate(s, kind, body); err != nil || s.kind == layout {
			return err
		}
		if kind == 'T' {
			setOrigins(body, s.origins)
		}
		if kind == 'T' && s.promise != nil && !s.promise.KeptBy(Columns(body)) { // the schema has changed under the statement
			r.refusal, r.muted = cmp.Or(r.refusal, ErrResultType), true
		}
		if s.kind == bound {
			return r.complete('s', nil)
		}
		if r.muted && s.kind != describe || s.undescribed && (kind == 'T' || kind == 'n') {
			return nil
		}
		return r.data(s.kind, kind, body)
	}
	return nil
}

func (r *reception) takeLong(kind byte) error {
	s, size := &r.todo[0], r.in.Open()
	if spooler, can := r.sinkOf(s).(Spooler); can && s.kind == relay && (kind == 'D' || kind == 'd') && r.nested == nil && !r.muted {
		if taken, err := spooler.Spool(kind, size, r.in); taken {
			return err
		}
	}
	body, err := r.in.Whole()
	if err != nil {
		return err
	}
	return r.take(kind, body)
}

func (r *reception) sinkOf(s *step) Sink {
	if own, ok := s.handler.(Sink); ok {
		return own
	}
	return r.sink
}

func (r *reception) notice(s *step, e *pgconn.PgError) {
	if s.reusing && r.prepared.names != nil { // its client expects the notice each time
		r.prepared.names.Remove(s.statement)
	}
	switch {
	case unmask(e):
		r.doom = e
	case s.kind != collect && r.sinkOf(s) != nil:
		r.sinkOf(s).Notice((*pgconn.Notice)(e))
	default:
		r.current.Notices = append(r.current.Notices, (*pgconn.Notice)(e))
	}
}

func (r *reception) translate(s *step, kind byte, body []byte) error {
	switch {
	case s.kind == layout:
		r.takeLayout(kind, body)
	case r.Translator == nil || s.kind == collect:
	case kind == 't':
		r.Translator.ParameterDescription(body)
	case kind == 'T':
		r.nested = r.Translator.RowDescription(body)
	case (kind == 'D' || kind == 'd') && r.nested != nil:
		if kind == 'd' && bytes.HasPrefix(body, copySignature) {
			body = body[min(len(body), copyHeader):]
		}
		for column, value := range (&Fields{Rest: body}).Values(nil) {
			if column < len(r.nested) {
				r.Translator.Value(r.nested[column], value)
			}
		}
	}
	if t, may := r.Translator.(fallible); may {
		return t.Err()
	}
	return nil
}

// PostgreSQL sends each row of a binary COPY as one message, the first with the header, in the form of a DataRow.
const copyHeader = 19

var copySignature = []byte("PGCOPY\n\xff\r\n\x00")

func (r *reception) takeLayout(kind byte, body []byte) {
	if kind == 't' {
		return
	}
	if r.todo = r.todo[1:]; kind == 'T' {
		columns := pgproto3.RowDescription{Fields: Columns(body)}
		for i := range columns.Fields {
			columns.Fields[i].Format = pgproto3.BinaryFormat
		}
		var message Buffer
		message.Encode(&columns)
		r.nested = r.Translator.RowDescription(message[5:])
	}
}

func (r *reception) data(to stepKind, kind byte, body []byte) error {
	switch {
	case (to == collect || to == silent) && r.todo[0].handler != nil && kind == 'D':
		f := Fields{Rest: bytes.Clone(body)}
		r.current.Rows = append(r.current.Rows, convertValues(f.Values(nil), r.todo[0].encoding, toUTF8))
		return f.Err()
	case to == describe && kind != 't':
		r.todo = r.todo[1:]
		return r.sink.Message(kind, body)
	case to == relay || to == describe:
		return r.sinkOf(&r.todo[0]).Message(kind, body)
	}
	return nil
}

func (r *reception) complete(kind byte, body []byte) error {
	s := &r.todo[0]
	if s.kind == syncStep || s.kind == describe || s.kind == layout {
		return ErrMalformed
	}
	if s.tagged && !r.muted {
		if err := r.sinkOf(s).Message(kind, body); err != nil {
			return err
		}
	}
	if s.then != nil {
		s.then()
	}
	if s.handler != nil && (!r.muted || s.kind == silent) {
		r.current.Tag = Suspended
		if kind != 's' {
			r.current.Tag = string(bytes.TrimSuffix(body, []byte{0}))
		}
		s.handler.Take(r.current)
	}
	r.current, r.nested, r.todo = Result{}, nil, r.todo[1:]
	if len(r.todo) == 1 {
		return r.syncIfDue()
	}
	return nil
}

func (r *reception) fail(e *pgconn.PgError) error {
	if e.SeverityUnlocalized != "ERROR" {
		return &LostError{Cause: e.Message, Code: e.Code}
	}
	if r.feeder != nil {
		r.feeder.StopFeeding()
	}
	if unmask(e); r.refusal == nil {
		r.refusal, r.Misbound = e, r.todo[0].reusing && !r.todo[0].parsing
		if h, ok := r.todo[0].handler.(errorHandler); ok {
			h.refused(e)
		}
	}
	if isDeallocated(e) {
		r.ForgetPrepared()
	}
	r.todo[0].parsing = r.todo[0].parsing || IsStalePlan(e)
	for ; r.todo[0].kind != syncStep; r.todo = r.todo[1:] {
		if r.todo[0].parsing && r.prepared.names != nil {
			r.prepared.names.Remove(r.todo[0].statement)
		}
	}
	r.current = Result{}
	return r.syncIfDue()
}

// syncIfDue closes a pipeline whose COPY never began.
func (r *reception) syncIfDue() error {
	if !r.awaitsCopy || len(r.todo) > 1 {
		return nil
	}
	r.awaitsCopy = false
	r.out.Message('S', nil)
	return r.flush()
}

// ErrStaleTypes takes the place of a Misbound query's error, if the schema may have changed.
var ErrStaleTypes = sqlstate.Errorf(sqlstate.Retry, "could not serialize access: a schema change gave the statement other types while it was under way")

// IsStalePlan says whether a connection's prepared statement failed because its result columns have changed, or it is gone.
func IsStalePlan(err error) bool {
	e, ok := errors.AsType[*pgconn.PgError](err)
	return ok && !errors.Is(e, ErrResultType) && (e.Code == sqlstate.Unsupported && e.Routine == revalidation || isDeallocated(e) || errors.Is(e, ErrStaleTypes))
}

// isDeallocated says whether dynamic SQL has run DEALLOCATE ALL on the connection.
func isDeallocated(e *pgconn.PgError) bool {
	return e.Code == sqlstate.UndefinedStatement && e.Where == "" && strings.Contains(e.Message, statementPrefix)
}
