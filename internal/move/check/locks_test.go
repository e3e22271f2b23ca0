package check_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"cleave/internal/move/check"
)

func TestTriggerWhoseDynamicSQLMayTakeAnAdvisoryLockBlocksTheMove(t *testing.T) {
	c, conn := start(t)
	exec(t, conn, `CREATE TABLE bookings (room int, handler text);
		CREATE FUNCTION lock_room(room int) RETURNS void LANGUAGE sql AS 'SELECT pg_advisory_xact_lock(room)';
		CREATE FUNCTION dispatch(handler text, room int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SELECT %I($1)', handler) USING room; END $$;
		CREATE FUNCTION by_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM dispatch(NEW.handler, NEW.room); RETURN NEW; END $$;
		CREATE FUNCTION by_name() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT lock_room($1)' USING NEW.room; RETURN NEW; END $$;
		CREATE FUNCTION by_argument() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE TG_ARGV[0]; RETURN NEW; END $$;
		CREATE FUNCTION logs() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('INSERT INTO %I (room) SELECT $1', TG_ARGV[0]) USING 1; RETURN NEW; END $$;
		CREATE TRIGGER by_row BEFORE INSERT ON bookings FOR EACH ROW EXECUTE FUNCTION by_row();
		CREATE TRIGGER by_name BEFORE INSERT ON bookings FOR EACH ROW EXECUTE FUNCTION by_name();
		CREATE TRIGGER by_argument BEFORE INSERT ON bookings FOR EACH ROW EXECUTE FUNCTION by_argument('SELECT pg_advisory_xact_lock(1)');
		CREATE TRIGGER no_lock BEFORE INSERT ON bookings FOR EACH ROW EXECUTE FUNCTION by_argument('SELECT 1');
		CREATE TRIGGER logs BEFORE DELETE ON bookings FOR EACH ROW EXECUTE FUNCTION logs('bookings')`)
	c.Run("group", "create", "rooms", "--owner", "team", "--tables", "bookings")
	report, passed := run(t, c, "rooms")
	assert.False(t, passed)
	assert.ElementsMatch(t, []string{
		"trigger by_row on public.bookings", "trigger by_name on public.bookings", "trigger by_argument on public.bookings",
	}, subjects(&report, check.BlocksMove))
}
