package hot

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"strconv"
	"strings"

	"cleave/internal/base/rpc"
	"cleave/internal/commit/xact"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
)

// method carries the version of the encodings below.
const method = "hot/1"

// Most of a part is texts that the coordinator has seen before. They go as digests, and in full only when it asks.
var errUnknownText = sqlstate.Errorf("CL005", "the coordinator does not know the part's texts")

type digest [sha256.Size]byte

// reply is a committed part's. An empty one is sent as no bytes.
type reply struct {
	Backlog bool          `json:",omitempty"`
	Results []wire.Result `json:",omitempty"`
}

// Send applies the part together with its decision, and returns the results of the statements that were not answered.
// After a *pgconn.PgError, such as ErrAlone, nothing was applied. After any other error that is unknown.
//
// It uses the coordinator that all routers use, so that they share its batches. If there is none, it batches by itself.
func (b *Batcher) Send(ctx context.Context, coordinators *rpc.Client, store int, p *Part) ([]wire.Result, error) {
	text, err := coordinators.Call(ctx, store, method, p.encode(false))
	if sqlstate.Of(err) == errUnknownText.Code {
		text, err = coordinators.Call(ctx, store, method, p.encode(true))
	}
	var r reply
	switch {
	case errors.Is(err, rpc.ErrNotSent):
		r, err = b.commit(ctx, p)
	case sqlstate.Of(err) == ErrAlone.Code:
		err = ErrAlone
	case err == nil && len(text) > 0:
		err = json.Unmarshal(text, &r)
	}
	if err == nil {
		b.note(r.Backlog)
	}
	return r.Results, err
}

// Serve takes the parts that routers send.
func (b *Batcher) Serve(server *rpc.Server) {
	server.Handle(method, func(ctx context.Context, request []byte) ([]byte, error) {
		p, err := decodePart(request)
		if err != nil {
			return nil, err
		}
		r, err := b.commit(ctx, p)
		if err != nil || !r.Backlog && r.Results == nil {
			return nil, err
		}
		return json.Marshal(r)
	})
}

func (p *Part) encode(full bool) []byte {
	b := make(wire.Buffer, 0, 2048)
	long := func(text string) {
		if full || text == "" {
			b.CStrings("=" + text)
		} else {
			sum := sha256.Sum256([]byte(text))
			b = append(append(b, 0), sum[:]...)
		}
	}
	query := func(q wire.Query) {
		long(q.SQL)
		q.SQL = ""
		b.Query(&q)
	}
	long(p.Origin)
	b.CStrings(p.ID.Decider, p.ID.Parts, strconv.FormatInt(p.ID.Era, 10), strconv.FormatInt(p.ID.Serial, 10))
	for i := range p.Statements {
		s := &p.Statements[i]
		b.CStrings(s.Store, s.Table, strconv.Itoa(s.Group), strings.Join(s.Unchecked, " "), s.Row, s.Answered)
		long(s.Recipe)
		query(s.Query)
		if b.CStrings(strconv.FormatBool(s.SetTime != nil)); s.SetTime != nil {
			query(*s.SetTime)
		}
	}
	return b
}

var texts = newMemo[digest, string]()

type decoder struct {
	wire.Fields
	unknown bool
}

func (d *decoder) text() string { return string(d.CString()) }

func (d *decoder) long() string {
	if text, full := strings.CutPrefix(d.text(), "="); full {
		if text != "" {
			texts.Add(sha256.Sum256([]byte(text)), text)
		}
		return text
	}
	var sum digest
	d.Rest = d.Rest[copy(sum[:], d.Rest):]
	text, known := texts.Get(sum)
	d.unknown = d.unknown || !known
	return text
}

func (d *decoder) query() wire.Query {
	sql, q := d.long(), d.Query()
	q.SQL = sql
	return q
}

func decodePart(request []byte) (*Part, error) {
	d := decoder{Fields: wire.Fields{Rest: request}}
	p := &Part{Origin: d.long(), ID: xact.ID{Decider: d.text(), Parts: d.text()}, Statements: make([]Statement, 0, 8)}
	var eraErr, serialErr error
	p.ID.Era, eraErr = strconv.ParseInt(d.text(), 10, 64)
	p.ID.Serial, serialErr = strconv.ParseInt(d.text(), 10, 64)
	for len(d.Rest) > 0 {
		s := Statement{Store: d.text(), Table: d.text()}
		s.Group, _ = strconv.Atoi(d.text())
		s.Unchecked, s.Row, s.Answered = strings.Fields(d.text()), d.text(), d.text()
		if s.Recipe, s.Query = d.long(), d.query(); d.text() == "true" {
			s.SetTime = new(d.query())
		}
		p.Statements = append(p.Statements, s)
	}
	if d.unknown {
		return nil, errUnknownText
	}
	return p, errors.Join(eraErr, serialErr, d.Err())
}
