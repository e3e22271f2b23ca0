package txtime

import pg "github.com/pganalyze/pg_query_go/v6"

// Replace is Rewrite for a tree, which it changes in place. It reports whether that reads the time.
func Replace(tree *pg.Node, now string) (bool, error) {
	words, err := replaceWords(tree, now)
	return replace(tree, now) || words, err
}
