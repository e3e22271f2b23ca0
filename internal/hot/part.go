package hot

import (
	"encoding/json"

	"cleave/internal/commit/xact"
	"cleave/internal/pg/auth"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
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

	token string // the batcher's own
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
	Recipe    string      // see Template.Recipe
	Row       string      // that an update locks; empty for an insert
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
