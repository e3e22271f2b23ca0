DROP FUNCTION IF EXISTS cleave.is_plain, cleave.last_drawn;
