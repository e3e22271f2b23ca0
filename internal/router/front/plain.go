package front

import (
	"errors"
	"slices"

	"cleave/internal/pg/wire"
	"cleave/internal/router/exec"
)

// A statement that is a whole transaction, and reads or updates one row by key, has the plain program. That calls none of the
// session's mechanisms: not for the time, sequences, keys, settings, schema changes or hot rows. It is right for three reasons.
//
//   - The mechanisms would have had nothing to do. They start each transaction empty, and only a field of the plan or of the session
//     gives them work. Both have allow-lists (strategy/plain.go, state/plain.go), so a new field means the general program. So does a new step.
//   - What protects it from other sessions is the general program's own code: the fence, the barrier, the marks, the schema check and the commit.
//   - It knows only success. After any error or notice it ends as the general program does, and only that program runs it again.
var (
	plainStages = program{
		admissionStage,
		beginStage,
		{Name: "surprises", Leave: (*call).endAsGeneral},
		answerStage,
		{Name: "store", Enter: func(c *call) { c.Tag, c.Err = c.s.executor.TryPlain(&c.plain, c.Request) }},
	}
	plainRead   = slices.Concat(program{{Name: "transaction", Restart: exec.AtBegin}}, plainStages)
	plainUpdate = slices.Concat(program{{Name: "commit", Restart: exec.AtBegin, Enter: (*call).beginTry, Leave: (*call).commitPlain}}, plainStages)
)

// enterPlain returns nil if a statement that is a whole transaction needs the general program.
func (c *call) enterPlain() program {
	s, r := c.s, c.Request
	c.plain.Plain = planOf(r.Plan).plainOf(r.Statement, s.Tx.View.Catalog)
	switch {
	case c.plain.Plain == nil, r.SeenToWrite.Load(), r.Portal != wire.Portal{Describe: r.Portal.Describe}, r.Simple && r.Params > 0:
		return nil
	case !s.IsPlain() || !s.executor.EnterPlain(&c.plain, r):
		return nil
	case r.MayWrite:
		return plainUpdate
	}
	return plainRead
}

// endAsGeneral leaves the general program's stages after all, if the transaction is no longer plain.
func (c *call) endAsGeneral() {
	s := c.s
	if s.Tx.Plain {
		return
	}
	c.meetHotRows()
	if _, again := errors.AsType[*exec.AgainError](c.Err); again {
		s.rollback()
		return
	}
	c.followOutcome()
	c.endTurn()
	c.leaveMechanisms()
}

func (c *call) commitPlain() {
	c.commitAlone()
	c.tries = 0
	c.s.executor.LeavePlain(&c.plain)
}
