package foreignkey

import (
	"context"
	"slices"
	"strconv"

	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
)

// NoteOrphans comes before a change. A key that is NOT VALID may have orphans already, and those do not fail it.
func (e *Enforcer) NoteOrphans(ctx context.Context, c *SchemaChange) error {
	for _, key := range c.detached {
		err := e.eachInUse(ctx, key, func(tokens []string) error {
			missing, err := e.missingParents(ctx, key, tokens)
			for _, token := range missing {
				c.excuse(key.StandInID, token)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *SchemaChange) excuse(key int, token string) {
	if c.orphans == nil {
		c.orphans = map[parent]bool{}
	}
	c.orphans[parent{key, token}] = true
}

// Validate checks every row against the keys that the change has made valid, or could have broken.
func (e *Enforcer) Validate(ctx context.Context, c *SchemaChange) error {
	e.Forget()
	e.keepPending(c)
	for _, k := range c.entries {
		if k.Made && (k.Validated || c.wanted > 0) || slices.Contains(c.recheck, k.ID) {
			key := k.foreignKey()
			err := e.eachInUse(ctx, key, func(tokens []string) error {
				return e.checkStored(ctx, key, slices.DeleteFunc(tokens, func(token string) bool { return c.orphans[parent{k.ID, token}] }))
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// checkStored is checkChildren without the keys' locks. A parent may have gone in a commit that the child's store has yet to show.
func (e *Enforcer) checkStored(ctx context.Context, key *catalog.ForeignKey, tokens []string) error {
	missing, err := e.missingParents(ctx, key, tokens)
	if err != nil || len(missing) == 0 {
		return err
	}
	if err := e.passBarrier(ctx, key.Child); err != nil {
		return err
	}
	_, err = e.checkChildren(ctx, key, missing)
	return err
}

// foreignKey returns as much of the key as a check of its children needs. The router's catalog may not have it yet.
func (k entry) foreignKey() *catalog.ForeignKey {
	key := &catalog.ForeignKey{
		Name: k.Name, StandIn: true, StandInID: k.ID, Validated: true, // so that every row counts
		Child:  &catalog.Relation{Qualified: k.Child, Schema: k.ChildSchema, Name: k.ChildName, Group: k.ChildGroup},
		Parent: &catalog.Relation{Qualified: k.Parent, Name: k.ParentName, Group: k.ParentGroup},
	}
	key.Child.Root, key.Parent.Root = key.Child, key.Parent
	for _, name := range k.Columns {
		key.ChildColumns = append(key.ChildColumns, &catalog.Column{Name: name})
	}
	return key
}

// eachInUse passes on every key that a child has, a batch at a time.
func (e *Enforcer) eachInUse(ctx context.Context, key *catalog.ForeignKey, take func(tokens []string) error) error {
	if e.tx.RepeatableRead() {
		return refusal(unsupported.KeyValidation, "Run it at READ COMMITTED.", "foreign key %q between stores cannot be validated on an old snapshot", key.Name)
	}
	declare := wire.Text(`DECLARE cleave_keys NO SCROLL CURSOR FOR `+callSQL(key, "in_use", 1), e.prober.token())
	declare.Once = true
	if _, err := e.exec(ctx, key.Child, Lock, declare); err != nil {
		return err
	}
	for {
		rows, err := e.exec(ctx, key.Child, Read, wire.Query{SQL: `FETCH ` + strconv.Itoa(batch) + ` cleave_keys`, Once: true})
		if err == nil {
			err = take(firstColumn(rows))
		}
		if err != nil {
			return err
		}
		if len(rows) < batch {
			_, err := e.exec(ctx, key.Child, Read, wire.Query{SQL: `CLOSE cleave_keys`, Once: true})
			return err
		}
	}
}
