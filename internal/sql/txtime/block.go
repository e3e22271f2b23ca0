package txtime

import (
	"regexp"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/literal"
	"cleave/internal/sql/analyze"
)

var (
	// beforeQuery ends the code ahead of a string that begins some dynamic SQL.
	beforeQuery = regexp.MustCompile(`(?i)\bexecute\s*(\(\s*|format\s*\(\s*)?$`)
	isQuery     = regexp.MustCompile(`(?i)^\s*(select|insert|update|delete|merge|with|values)\b`)
	asksForID   = regexp.MustCompile(`(?i)txid_current|pg_current_xact_id`)
)

// ShareBlock changes a DO block, and the queries that it executes from constants, to call cleave.now(). Shared is cleave.shared,
// which would also change calls for the transaction's id, so a block with those stays as it is.
func ShareBlock(tree *pg.Node, shared func(code string) (string, error)) (changed bool, _ error) {
	var source *pg.String
	for _, arg := range tree.GetDoStmt().GetArgs() {
		if arg.GetDefElem().GetDefname() == "as" {
			source = arg.GetDefElem().GetArg().GetString_()
		}
	}
	body := source.GetSval()
	scanned, err := pg.Scan(body)
	if err != nil || asksForID.MatchString(body) {
		return false, nil //nolint:nilerr // the store will say what is wrong with it
	}
	var edited strings.Builder
	var done, after int32
	for _, token := range scanned.Tokens {
		if token.Token != pg.Token_SCONST {
			continue
		}
		ahead := body[after:token.Start]
		after = token.End
		constant, _ := analyze.ParseExpression(body[token.Start:token.End])
		query := constant.GetAConst().GetSval().GetSval()
		if !beforeQuery.MatchString(ahead) || !isQuery.MatchString(query) || strings.Count(query, "'")%2 != 0 {
			continue
		}
		if query, err = shared(query); err != nil {
			return false, err
		}
		edited.WriteString(body[done:token.Start] + " E" + literal.Text(strings.ReplaceAll(query, `\`, `\\`)))
		done = token.End
	}
	if body, err = shared(edited.String() + body[done:]); err != nil {
		return false, err
	}
	changed, source.Sval = body != source.Sval, body
	return changed, nil
}
