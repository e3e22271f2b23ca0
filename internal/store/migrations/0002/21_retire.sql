DROP PROCEDURE cleave.retire;
