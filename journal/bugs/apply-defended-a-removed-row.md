# `apply` defended a row that the API had removed

**Found by** an independent test, run by a model.

**How it showed** It refused a list that rightly lacked an exported row.

**Cause** It compared the list only with the export.

**Fix** Before refusing, it fetches the rows in force. An export still takes rows from another folder's CSV file for the API's.

**Cost** Not measured.

**Test** `a_list_may_lack_an_exported_row_once_the_api_has_removed_it`.
