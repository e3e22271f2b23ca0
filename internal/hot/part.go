package hot

import (
	"context"
	"encoding/json"
	"errors"
	"strconv"
	"strings"

	"cleave/internal/auth"
	"cleave/internal/rpc"
	"cleave/internal/sqlstate"
	"cleave/internal/wire"
	"cleave/internal/xact"
)

// Part is what a transaction has deferred: its whole part in its decider, and in any other store that it names.
type Part struct {
	Origin     string // an encoded Origin; parts share a batch only if it is the same
	ID         xact.ID
	Statements []Statement
}

// Origin is the connection that a part would have run on.
type Origin struct {
	Store    string // the decider
	Login    auth.Login
	Settings map[string]string
	Epochs   string
	Catalog  int64
}

// Encode returns the form that a Part carries.
func (o Origin) Encode() string {
	text, _ := json.Marshal(o) //nolint:errchkjson // nothing in it can fail
	return string(text)
}

// Statement is a deferred statement.
type Statement struct {
	wire.Query
	Store, Table string
	Group        int
	// Unchecked lists the parents in other stores that the batch must check, by foreignkey.KeyName. There are none in
	// the decider.
	Unchecked []string
	SetTime   *wire.Query // goes ahead of it in a batch, if its triggers or functions read the time
	Row       string      // that an update locks; empty for an insert
	MergedTag string      // see Template.MergedTag
	Answered  string      // the tag that the client was given; empty if the client waits for the real result
}

// ErrAlone says that a part was not applied, and must run in a transaction of its own to get its answer.
var ErrAlone = sqlstate.Errorf("CL003", "the transaction cannot run in a batch")

// Check refuses a result that is not the one that the client was given.
func (s *Statement) Check(r wire.Result) error {
	if s.Answered == "" || s.Answered == r.Tag {
		return nil
	}
	e := sqlstate.Errorf(sqlstate.Retry, "could not serialize access due to concurrent update")
	e.Detail = "A statement on a hot row was answered with " + s.Answered + ", and by the commit its result was " + r.Tag + "."
	e.Hint = "Nothing was applied. Run the transaction again."
	return e
}

// method carries the version of the encodings below.
const method = "hot/1"

// Send has the coordinator that all routers use commit the part, so that they share its batches. If there is none,
// the batcher does it itself. It returns the results of the statements that were not answered.
func (b *Batcher) Send(ctx context.Context, coordinators *rpc.Client, store int, p *Part) ([]wire.Result, error) {
	reply, err := coordinators.Call(ctx, store, method, p.encode())
	if errors.Is(err, rpc.ErrNotSent) {
		return b.Commit(p)
	}
	if sqlstate.Of(err) == ErrAlone.Code {
		return nil, ErrAlone
	}
	var results []wire.Result
	if err == nil && len(reply) > 0 {
		err = json.Unmarshal(reply, &results)
	}
	return results, err
}

// Serve takes the parts that routers send.
func (b *Batcher) Serve(server *rpc.Server) {
	server.Handle(method, func(_ context.Context, request []byte) ([]byte, error) {
		p, err := decodePart(request)
		if err != nil {
			return nil, err
		}
		results, err := b.Commit(p)
		if err != nil || results == nil {
			return nil, err
		}
		return json.Marshal(results)
	})
}

func (p *Part) encode() []byte {
	b := make(wire.Buffer, 0, 1024)
	b.CStrings(p.Origin, p.ID.Decider, p.ID.Parts, strconv.FormatInt(p.ID.Era, 10), strconv.FormatInt(p.ID.Serial, 10))
	for i := range p.Statements {
		s := &p.Statements[i]
		b.CStrings(s.Store, s.Table, strconv.Itoa(s.Group), strings.Join(s.Unchecked, " "), s.Row, s.Answered, s.MergedTag)
		b.Query(&s.Query)
		if b.CStrings(strconv.FormatBool(s.SetTime != nil)); s.SetTime != nil {
			b.Query(s.SetTime)
		}
	}
	return b
}

func decodePart(request []byte) (*Part, error) {
	f := wire.Fields{Rest: request}
	text := func() string { return string(f.CString()) }
	p := &Part{Origin: text(), ID: xact.ID{Decider: text(), Parts: text()}}
	var eraErr, serialErr error
	p.ID.Era, eraErr = strconv.ParseInt(text(), 10, 64)
	p.ID.Serial, serialErr = strconv.ParseInt(text(), 10, 64)
	for len(f.Rest) > 0 {
		s := Statement{Store: text(), Table: text()}
		s.Group, _ = strconv.Atoi(text())
		s.Unchecked, s.Row, s.Answered, s.MergedTag, s.Query = strings.Fields(text()), text(), text(), text(), f.Query()
		if text() == "true" {
			s.SetTime = new(f.Query())
		}
		p.Statements = append(p.Statements, s)
	}
	return p, errors.Join(eraErr, serialErr, f.Err())
}
