package foreignkey

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// Pipeline checks the children of several statements that have all run, as if each had been checked before the next.
// None of them may remove a parent. If they insert parents of one of their keys, that key must be Exact, and the inserts
// must come between TellAllParents and TellFewParents.
type Pipeline struct {
	e        *Enforcer
	children []numbered     // in the order of their notes
	added    map[parent]int // the statement that inserted each
	hinted   map[parent]int // or whose function did, and may have taken it back
}

// numbered is the children of one key that one statement wrote.
type numbered struct {
	statement int
	*written
}

// These lift the limit on a stand-in's notes of inserted parents, and restore it.
var (
	TellAllParents = wire.Query{SQL: `SET LOCAL cleave.key_parents = '-2000000000'`}
	TellFewParents = wire.Query{SQL: `SET LOCAL cleave.key_parents = '0'`}
)

// Exact says whether a child and its parent always have the same token.
func Exact(key *catalog.ForeignKey) bool {
	return !slices.ContainsFunc(slices.Concat(key.ChildColumns, key.ParentColumns), func(c *catalog.Column) bool {
		return !slices.Contains([]uint32{pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.UUIDOID}, c.TypeOID)
	})
}

// Pipeline must not be called while notes are pending.
func (e *Enforcer) Pipeline() *Pipeline {
	return &Pipeline{e: e, added: map[parent]int{}, hinted: map[parent]int{}}
}

// Note is Enforcer.Note for the statement with this number. One statement's notes come together.
func (p *Pipeline) Note(statement int, n *pgconn.Notice) {
	kind, rest, _ := strings.Cut(n.Message, " ")
	number, token, _ := strings.Cut(rest, " ")
	id, _ := strconv.Atoi(number)
	key := p.e.key(id)
	switch {
	case key != nil && kind == "parent" && isDirect(n):
		p.e.parentNotes++
		p.added[parent{id, token}] = statement
	case key != nil && kind == "parent":
		p.e.parentNotes++
		if _, seen := p.hinted[parent{id, token}]; !seen {
			p.hinted[parent{id, token}] = statement
		}
	case key != nil && kind == "child" && !p.e.isDeferred(key):
		if key.Deferrable {
			p.e.deferrable = key
		}
		w := p.writtenBy(statement, key)
		if w.nested = w.nested || !isDirect(n); p.e.known[parent{id, token}] == 0 && p.e.hasRoom(key.Child) && w.add(token) {
			p.e.count++
		}
	default:
		p.e.Note(n)
	}
}

func (p *Pipeline) writtenBy(statement int, key *catalog.ForeignKey) *written {
	for _, c := range slices.Backward(p.children) {
		if c.statement != statement {
			break
		} else if c.key == key {
			return c.written
		}
	}
	w := &written{key: key}
	p.children = append(p.children, numbered{statement, w})
	return w
}

// Check returns the first error among the statements before end, with its statement's number. Failed lists the stores
// that have refused a statement, and so have lost the pipeline's rows. The transaction must still be able to read
// the parents that it has written earlier, so it must have written nothing else in those that are unreadable.
func (p *Pipeline) Check(ctx context.Context, end int, failed, unreadable []*store.Store) (int, error) {
	if p.e.count = 0; p.e.failure != nil {
		return 0, p.e.failure
	}
	slices.SortStableFunc(p.children, func(a, b numbered) int { return a.statement - b.statement })
	p.children = slices.DeleteFunc(p.children, func(c numbered) bool { return c.statement >= end })
	missing, err := p.missing(ctx, unreadable)
	if err != nil {
		return 0, err
	}
	for _, c := range p.children {
		for _, token := range c.tokens {
			wanted := parent{c.key.StandInID, token}
			if missing[wanted] || max(p.added[wanted], p.hinted[wanted]) > c.statement {
				return c.statement, p.orphan(ctx, c.written, token, failed)
			}
		}
	}
	for added := range p.added {
		if tokensTell(p.e.key(added.key)) {
			p.e.remember(added, inserted)
		}
	}
	for _, c := range p.children {
		for _, token := range c.tokens {
			if !c.nested {
				p.e.remember(parent{c.key.StandInID, token}, found)
			}
		}
	}
	return end, nil
}

// missing looks for the parents that the statements have not inserted.
func (p *Pipeline) missing(ctx context.Context, unreadable []*store.Store) (map[parent]bool, error) {
	var sought []*written
	for _, c := range p.children {
		i := slices.IndexFunc(sought, func(w *written) bool { return w.key == c.key })
		if i < 0 {
			i, sought = len(sought), append(sought, &written{key: c.key})
		}
		for _, token := range c.tokens {
			if _, added := p.added[parent{c.key.StandInID, token}]; !added {
				sought[i].add(token)
			}
		}
	}
	missing := map[parent]bool{}
	p.e.startProbes(ctx, sought)
	for _, w := range sought {
		if w.hasParents(ctx) {
			continue
		}
		for chunk := range slices.Chunk(w.tokens, batch) {
			tokens, err := p.missingParents(ctx, w.key, chunk, unreadable)
			if err != nil {
				return nil, err
			}
			for _, token := range tokens {
				missing[parent{w.key.StandInID, token}] = true
			}
		}
	}
	return missing, nil
}

func (p *Pipeline) missingParents(ctx context.Context, key *catalog.ForeignKey, tokens []string, unreadable []*store.Store) ([]string, error) {
	owner, err := p.e.tx.Owner(ctx, key.Parent)
	if err != nil {
		return nil, err
	} else if slices.Contains(unreadable, owner) {
		return p.e.missingNow(ctx, key, tokens, p.e.sharedProbe)
	}
	return p.e.missingParents(ctx, key, tokens)
}

// orphan returns the error for a child that had no parent. A later statement may have changed the row since.
func (p *Pipeline) orphan(ctx context.Context, w *written, token string, failed []*store.Store) error {
	owner, err := p.e.tx.Owner(ctx, w.key.Child)
	if err != nil {
		return err
	}
	if !slices.Contains(failed, owner) {
		rows, err := p.e.exec(ctx, w.key.Child, Read, p.e.call(w.key, "written", []string{token}, strconv.FormatBool(!w.key.Validated)))
		if err != nil {
			return err
		} else if len(rows) > 0 {
			return p.e.orphanError(ctx, w.key, token, string(rows[0][1]))
		}
	}
	if w.nested {
		return errInFunction(w.key, "writes a row of %s that has no parent, and takes it back", w.key.Child)
	}
	return p.e.orphanAside(ctx, w.key, token)
}

// Abandon follows a pipeline that has been rolled back unchecked.
func (e *Enforcer) Abandon() { e.noted, e.count, e.failure = nil, 0, nil }
