"""Holds an answer to the node's own `/openapi.json`, for the few keywords that it uses."""

import re

from record import Json

TYPES: dict[str, type | tuple[type, ...]] = {
    "object": dict,
    "array": list,
    "string": str,
    "integer": int,
    "number": (int, float),
    "boolean": bool,
}


class Schemas:
    def __init__(self, document: Json) -> None:
        self.document = document

    def fault_in_answer(self, method: str, path: str, value: object) -> str | None:
        content = self.document["paths"][path][method.lower()]["responses"]["200"]["content"]
        return self.fault(content["application/json"]["schema"], value, path)

    def fault(self, schema: Json, value: object, where: str) -> str | None:
        if "$ref" in schema:
            return self.fault(self.document["components"]["schemas"][schema["$ref"].split("/")[-1]], value, where)
        if choices := schema.get("oneOf") or schema.get("anyOf"):
            faults = [self.fault(choice, value, where) for choice in choices]
            return " and ".join(map(str, faults)) if all(faults) else None
        kinds = [kinds] if isinstance(kinds := schema.get("type", []), str) else kinds
        if kinds and not any(isinstance(value, TYPES.get(kind, type(None))) for kind in kinds):
            return f"{where} is {value!r:.60}, not {kinds}"
        if value not in schema.get("enum", [schema.get("const", value)]):
            return f"{where} is {value!r:.60}"
        if isinstance(value, str) and not re.search(schema.get("pattern", ""), value):
            return f"{where} is {value!r:.60}"
        if isinstance(value, int) and value < schema.get("minimum", value):
            return f"{where} is {value}"
        inner = []
        if isinstance(value, list):
            inner = [(schema.get("items", {}), item, f"{where}[]") for item in value[:50]]
        if isinstance(value, dict):
            if missing := set(schema.get("required", [])) - value.keys():
                return f"{where} lacks {missing}"
            for name, item in value.items():
                field = schema.get("properties", {}).get(name, schema.get("additionalProperties", {}))
                if field is False:
                    return f"{where} has {name}"
                inner.append(({} if field is True else field, item, f"{where}.{name}"))
        return next(filter(None, (self.fault(*each) for each in inner)), None)
