package routine

import (
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
)

// A block with an EXCEPTION clause is a savepoint in every store. The copy raises a call's error again, so PostgreSQL chooses the handler.

func (c *Copy) hasHandlers() bool {
	return slices.ContainsFunc(c.blocks, func(b *block) bool { return b.protected })
}

// ofNoRow are the classes of errors that no row of a query causes.
var ofNoRow = []string{"08", "0A", "25", "3F", "40", "42", "53", "54", "55", "57", "58", "CL", "XX"}

// catch has the copy raise a call's error, if it has a handler that may want that.
func (r *run) catch(c *call, err error, count string) error {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && c.lazy && (!c.returned || c.within.protection() != nil) && !slices.Contains(ofNoRow, e.Code[:2]) {
		return unsupported.StoredCode.Errorf("function %s uses several stores, and cannot tell how far its loop would have come before this error: %s", r.function.Name, e.Message)
	}
	if c.within.protection() == nil || len(r.open) == 0 {
		return err
	}
	e := r.session.Catch(err)
	if e == nil {
		return err
	}
	r.caught, r.counts = append(r.caught, e), append(r.counts, count)
	for _, field := range fieldsOf(e) {
		r.values = append(r.values, append([]byte{}, field...))
	}
	return r.command("ROLLBACK TO")
}

// fieldsOf returns an error's errorFields.
func fieldsOf(e *pgconn.PgError) []string {
	return []string{e.Code, e.Message, e.Detail, e.Hint, e.ColumnName, e.ConstraintName, e.DataTypeName, e.TableName, e.SchemaName}
}

// Savepoint is the name of each that a block with an EXCEPTION clause has.
const Savepoint = "cleave block"

// Command returns one on that savepoint.
func Command(verb string) wire.Query { return wire.Query{SQL: verb + " " + quote(Savepoint)} }

func (r *run) command(verb string) error {
	_, err := r.session.Call(Command(verb))
	return err
}

func (r *run) enter(b *block) error {
	if err := r.leave(b.within); err != nil {
		return err
	}
	r.open = append(r.open, b)
	return r.command("SAVEPOINT")
}

// leave releases the savepoints of the blocks that the function has left, now that it is in this one.
func (r *run) leave(now *block) error {
	for len(r.open) > 0 && r.open[len(r.open)-1] != now.protection() {
		r.open = r.open[:len(r.open)-1]
		if err := r.command("RELEASE"); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) undo(b *block) error {
	if err := r.leave(b); err != nil {
		return err
	} else if len(r.open) == 0 {
		return r.errStrayed()
	}
	if err := r.command("ROLLBACK TO"); err != nil {
		return err
	}
	return r.leave(b.within)
}
