package analyze

import (
	"sync"

	"cleave/internal/pg/sqlstate"
)

// The parser takes some 300 bytes for each token, and ends the process if it cannot have them.
const (
	maxTokens = 2_000_000
	maxBytes  = 64 << 20

	longText = 256 << 10 // bytes from which statements take turns
)

var parsingLong sync.Mutex

// makeRoom refuses a text that is too large to parse. Otherwise done must follow the parse.
func makeRoom(sql string) (done func(), _ error) {
	if len(sql) < longText {
		return func() {}, nil
	}
	tokens := 0
	for t := next(sql, 0); t.kind != endToken && tokens <= maxTokens; t = next(sql, t.end) {
		tokens++
	}
	if len(sql) > maxBytes || tokens > maxTokens {
		err := sqlstate.Errorf(sqlstate.TooLarge, "a router takes a query string of at most %d MiB and %d tokens", maxBytes>>20, maxTokens)
		err.Hint = "Split it, or send its values as parameters or by COPY."
		return nil, err
	}
	parsingLong.Lock()
	return parsingLong.Unlock, nil
}
