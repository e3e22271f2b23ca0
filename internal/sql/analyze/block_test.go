package analyze

import (
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/stretchr/testify/assert"
)

func TestTriggerAsBlock(t *testing.T) {
	source := `BEGIN IF NEW.return THEN RAISE notice 'return;'; INSERT INTO log VALUES (';'); END IF;
		NEW.localtime := Current_Timestamp (0) - CURRENT_DATE; RETURN NEW; END -- done`
	block := WithToldTime(AsBlock(source, func(in *pg.InsertStmt) string { return in.GetRelation().GetRelname() + ";" }))
	assert.Equal(t, `<<cleave_trigger>> BEGIN BEGIN IF NEW.return THEN RAISE EXCEPTION 'return;'; log; END IF;
		NEW.localtime := cleave."current_timestamp" (0) - cleave."current_date"(); EXIT cleave_trigger; END -- done`+"\n; END;", block)
	assert.True(t, ReadsField(block, "return"))
	assert.False(t, ReadsField(block, "localtime"))
	assert.True(t, ReadsField("NEW.b := CASE WHEN true THEN NEW.b = false END;", "b"))
	assert.True(t, ReadsField("PERFORM to_jsonb(NEW);", "id"))
}
