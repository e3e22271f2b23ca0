package hot

import (
	"fmt"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"

	"cleave/internal/analyze"
)

// form names a statement that a batch derives from a client's.
type form struct {
	sql, purpose string
	n            int
}

var forms = newMemo[form, string]()

func newMemo[K comparable, V any]() *lru.Cache[K, V] {
	memo, _ := lru.New[K, V](4096) // it fails only for a size below 1
	return memo
}

func remembered(key form, derive func() string) string {
	text, known := forms.Get(key)
	if !known {
		text = derive()
		forms.Add(key, text)
	}
	return text
}

// assertion returns a write that spoils its batch unless it has the given tag. It has no RETURNING of its own.
func assertion(sql, tag string) string {
	return remembered(form{sql: sql, purpose: tag}, func() string {
		write := sql // if it cannot be printed without its comments, the store may refuse the result
		if tree, err := (analyze.Statement{SQL: sql}).Tree(); err == nil {
			write, _ = analyze.Print(tree)
		}
		_, count := splitTag(tag)
		return asserted(write, count)
	})
}

func asserted(write, count string) string {
	return fmt.Sprintf(`WITH cleave_done AS (%s RETURNING 1) SELECT pg_catalog.count(*), cleave.spoil_batch() FROM cleave_done
		HAVING pg_catalog.count(*) OPERATOR(pg_catalog.<>) %s`, write, count)
}

func splitTag(tag string) (command, count string) {
	at := strings.LastIndexByte(tag, ' ') + 1
	return tag[:at], tag[at:]
}
