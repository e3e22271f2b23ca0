package hot

import (
	"fmt"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"

	"cleave/internal/sql/analyze"
)

func newMemo[K comparable, V any]() *lru.Cache[K, V] {
	memo, _ := lru.New[K, V](4096) // it fails only for a size below 1
	return memo
}

var assertions = newMemo[[2]string, string]()

// assertion returns a write that spoils its batch unless it has the given tag. It has no RETURNING of its own.
func assertion(sql, tag string) string {
	text, known := assertions.Get([2]string{sql, tag})
	if !known {
		write := sql // if it cannot be printed without its comments, the store may refuse the result
		if tree, err := (analyze.Statement{SQL: sql}).Tree(); err == nil {
			write, _ = analyze.Print(tree)
		}
		_, count := splitTag(tag)
		text = asserted(write, count)
		assertions.Add([2]string{sql, tag}, text)
	}
	return text
}

func asserted(write, count string) string {
	return fmt.Sprintf(`WITH cleave_done AS (%s RETURNING 1) SELECT pg_catalog.count(*), cleave.spoil_batch() FROM cleave_done
		HAVING pg_catalog.count(*) OPERATOR(pg_catalog.<>) %s`, write, count)
}

func splitTag(tag string) (command, count string) {
	at := strings.LastIndexByte(tag, ' ') + 1
	return tag[:at], tag[at:]
}
